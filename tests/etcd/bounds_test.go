package etcd

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func nested(ops ...*pb.RequestOp) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: ops}}}
}

var putOfA = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}}

func TestADeepTransactionGetsEtcdsAnswer(t *testing.T) {
	w, op := startTwins(t), putOfA
	w.call(rangeKeys, &pb.RangeRequest{Key: []byte("a")}, false)
	for range 48 {
		op = nested(op)
	}
	for _, asJSON := range []bool{false, true} {
		expect(t, "it succeeded", w.call(txn, op.GetRequestTxn(), asJSON)["succeeded"], true)
	}
}

// Their guards alone are larger than a commit may be.
func TestManyLongKeysCanBeCompared(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	stale := c.startFront()
	client, other := connect(t, stale.url), connect(t, c.Etcd)
	key := func(i int) string { return fmt.Sprintf("%600d", i) }
	fill(ctx, client, 240, key, "old")
	var compares []clientv3.Cmp
	for i := range 120 {
		compares = append(compares, clientv3.Compare(clientv3.Value(key(2*i)), "=", "old"))
	}
	swap := func() bool {
		return must(client.Txn(ctx).If(compares...).Then(clientv3.OpPut("a", "")).Commit()).Succeeded
	}
	expect(t, "it succeeded", swap(), true)
	heal := stale.cutOff(t)
	must(other.Put(ctx, key(238), "new"))
	soon(heal)
	expect(t, "it succeeded after a change", swap(), false)
}

// The pause is the fault: it is longer than the server's and the kernel's usual patience.
func TestAJSONWatcherMayStopReading(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	response := must(http.Post(c.Etcd+"/v3/watch", "", strings.NewReader(`{"create_request": {"key": "YQ=="}}`)))
	defer response.Body.Close()
	scanner := lines(response.Body)
	scanner.Scan()
	fill(ctx, connect(t, c.Etcd), 200, func(int) string { return "a" }, strings.Repeat("v", 60_000))
	time.Sleep(10 * time.Second)
	for events := 0; events < 200; events += strings.Count(scanner.Text(), `"kv"`) {
		expect(t, "the stream went on", scanner.Scan(), true)
	}
}

func TestJSONThatIsTooDeepOrRoundedIsRefused(t *testing.T) {
	url := startCluster(t).Etcd
	for _, each := range [][3]string{
		{txn.json, `{"compare":` + strings.Repeat("[", 9000) + strings.Repeat("1,", 9000) + "1" + strings.Repeat("]", 9000) + "}", "nested too deeply"},
		{"/v3/watch", `{"create_request": {"key": "YQ==", "start_revision": 6.3904057704869e+14}}`, "has been rounded"},
		{revoke.json, `{"ID": -7.5878626073416e+18}`, "has been rounded"},
		{grant.json, `{"TTL": 6.0e1}`, `"TTL":"60"`},
	} {
		response := must(http.DefaultClient.Do(must(http.NewRequestWithContext(patient(t), "POST", url+each[0], strings.NewReader(each[1])))))
		if answer := string(must(io.ReadAll(response.Body))); !strings.Contains(answer, each[2]) {
			t.Errorf("%.60s got %.200s", each[1], answer)
		}
	}
}

func TestATransactionThatWouldReadTooMuchIsRefusedWhole(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	fill(ctx, client, 1000, func(i int) string { return fmt.Sprint("k/", i) }, "")
	counts := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), CountOnly: true}}}
	times := func(count int, op *pb.RequestOp) *pb.RequestOp {
		return nested(slices.Repeat([]*pb.RequestOp{op}, count)...)
	}
	kv := pb.NewKVClient(client.ActiveConnection())
	for _, op := range []*pb.RequestOp{counts, putOfA} {
		_, err := kv.Txn(ctx, nested(op, times(25, times(25, times(25, counts)))).GetRequestTxn())
		expect(t, "the error", rpctypes.ErrorDesc(err), "the transaction's ranges cover over 8 million keys in all")
	}
	expect(t, "keys", count(ctx, client, "a"), 0)
	must(kv.Txn(ctx, nested(putOfA, times(25, times(25, counts))).GetRequestTxn()))
}
