package etcd

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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
