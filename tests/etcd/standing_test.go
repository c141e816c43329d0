package etcd

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	lpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"
)

func (f *front) health() int {
	response := must(http.Get(f.url + "/health"))
	defer response.Body.Close()
	return response.StatusCode
}

func plainHTTP2() *http.Client {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

// As a message of gRPC.
func framed(message proto.Message) []byte {
	encoded := must(proto.Marshal(message))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

func TestAFrontThatIsCutOffSendsKeepAlivesAwayBeforeItsTimeout(t *testing.T) {
	needsFirewall(t)
	c, ctx := startCluster(t), patient(t)
	f := c.startFront("--timeout", "30s")
	client := connect(t, f.url)
	renewal := &pb.LeaseKeepAliveRequest{ID: int64(must(client.Grant(ctx, 600)).ID)}
	renewals := must(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))
	check(renewals.Send(renewal))
	must(renewals.Recv())
	watch := client.Watch(clientv3.WithRequireLeader(ctx), "a", clientv3.WithCreatedNotify())
	<-watch

	heal := f.cutOff(t)
	expectError(t, rpctypes.ErrTimeout)(renewals.Recv())
	renewals = must(pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx))
	check(renewals.Send(renewal))
	expectError(t, rpctypes.ErrTimeout)(renewals.Recv())
	expectError(t, rpctypes.ErrNoLeader)(client.Put(ctx, "a", "refused"))
	expect(t, "its health", f.health(), 503)

	heal()
	eventually(t, "it was healthy", func() bool { return f.health() == 200 })
	must(client.Put(ctx, "a", "made"))
	news := <-watch
	check(news.Err())
	expect(t, "the first event", string(news.Events[0].Kv.Value), "made")
}

func TestAFrontWhoseKeyIsRevokedShowsNothing(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	c.run("add-principal", "guests", c.writer+".guests", "--read", "etcd")
	f := c.startFront("--key", c.writer+".guests", "--timeout", "5s")
	old := must(connect(t, c.Etcd).Put(ctx, "secret", "")).Header.Revision
	client := connect(t, f.url)
	expect(t, "keys", count(ctx, client, "secret"), 1)
	c.run("revoke-principal", "guests")
	eventually(t, "it knew", func() bool {
		_, err := client.Get(ctx, "secret")
		return err == rpctypes.ErrPermissionDenied
	})
	isDenied := expectError(t, rpctypes.ErrPermissionDenied)
	isDenied(client.Get(ctx, "secret", clientv3.WithSerializable()))
	stream := must(pb.NewWatchClient(client.ActiveConnection()).Watch(ctx))
	check(stream.Send(creation(&pb.WatchCreateRequest{Key: []byte("secret"), StartRevision: old})))
	isDenied(stream.Recv())
	expect(t, "its health", f.health(), 503)
}

// Its lease lives on, so its key would get the lock and keep it.
func TestAWaitThatAnOutageEndsLeavesTheQueueAfterwards(t *testing.T) {
	needsFirewall(t)
	c, ctx := startCluster(t), patient(t)
	f := c.startFront("--timeout", "1s")
	client, service := connect(t, c.Etcd), lpb.NewLockClient(connect(t, f.url).ActiveConnection())
	must(lpb.NewLockClient(client.ActiveConnection()).Lock(ctx, &lpb.LockRequest{Name: []byte("job"), Lease: int64(must(client.Grant(ctx, 600)).ID)}))
	var calls sync.WaitGroup
	var waiting atomic.Int64
	wait := func() {
		request := &lpb.LockRequest{Name: []byte("job"), Lease: int64(must(client.Grant(ctx, 600)).ID)}
		waiting.Add(1)
		calls.Go(func() {
			if _, err := service.Lock(ctx, request); err == nil {
				t.Error("a waiter got the lock")
			}
			waiting.Add(-1)
		})
	}
	eventually(t, "a call waited", func() bool {
		if waiting.Load() == 0 {
			wait()
		}
		return count(ctx, client, "job/") > 1
	})

	// The cluster still hears this front, so it runs a put whose answer is lost.
	heal := f.deafen(t)
	wait()
	calls.Wait()
	heal()
	eventually(t, "only the holder was left", func() bool { return count(ctx, client, "job/") == 1 })
}

func TestAnAbandonedLockLeavesItsRetryInTheQueue(t *testing.T) {
	needsFirewall(t)
	c, ctx := startCluster(t), patient(t)
	f := c.startFront()
	client, delayed := connect(t, c.Etcd), connect(t, f.url)
	service, name := lpb.NewLockClient(client.ActiveConnection()), []byte("job")
	held := must(service.Lock(ctx, &lpb.LockRequest{Name: name, Lease: int64(must(delayed.Grant(ctx, 600)).ID)}))
	request := &lpb.LockRequest{Name: name, Lease: int64(must(delayed.Grant(ctx, 600)).ID)}
	heal := f.cutOff(t)
	first := must(http.NewRequest("POST", f.url+lock.json, strings.NewReader(text(objectOf(request)))))
	first.Header.Set("Grpc-Timeout", "300m")
	expect(t, "the first try's status", must(http.DefaultClient.Do(first)).StatusCode, 504)
	retry := make(chan error, 1)
	go func() { _, err := service.Lock(ctx, request); retry <- err }()
	eventually(t, "the retry joined", func() bool { return count(ctx, client, "job/") == 2 })
	heal()
	f.end(syscall.SIGTERM) // It first sees its put, and any withdrawal, through.
	must(service.Unlock(ctx, &lpb.UnlockRequest{Key: held.Key}))
	check(<-retry)
}

// The first try's put lands on its retry's key, and only then is it cancelled.
func TestAWaiterWhoseKeyAnotherCallWithdrawsJoinsAgain(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	service, name := lpb.NewLockClient(client.ActiveConnection()), []byte("job")
	held := must(service.Lock(ctx, &lpb.LockRequest{Name: name, Lease: int64(must(client.Grant(ctx, 600)).ID)}))
	share := func(second context.Context) (lease clientv3.LeaseID, first chan error) {
		lease, first = must(client.Grant(ctx, 600)).ID, make(chan error, 1)
		request := &lpb.LockRequest{Name: name, Lease: int64(lease)}
		awaitVersion := func(version int64) {
			eventually(t, "a call joined", func() bool {
				kvs := must(client.Get(ctx, fmt.Sprintf("job/%x", lease))).Kvs
				return len(kvs) == 1 && kvs[0].Version == version
			})
		}
		go func() { _, err := service.Lock(ctx, request); first <- err }()
		awaitVersion(1)
		go service.Lock(second, request)
		awaitVersion(2)
		return lease, first
	}

	// A shared key that goes with its lease still ends the wait.
	lease, ended := share(ctx)
	must(client.Revoke(ctx, lease))
	expectError(t, concurrency.ErrSessionExpired)(nil, <-ended)

	brief, cancel := context.WithCancel(ctx)
	lease, retry := share(brief)
	cancel()
	eventually(t, "the retry ended or joined again", func() bool {
		kvs := must(client.Get(ctx, fmt.Sprintf("job/%x", lease))).Kvs
		return len(retry) > 0 || len(kvs) == 1 && kvs[0].Version == 1
	})
	expect(t, "the calls that ended while the lock was held", len(retry), 0)
	must(service.Unlock(ctx, &lpb.UnlockRequest{Key: held.Key}))
	check(<-retry)
}

func TestAWaitThatHasJoinedTimesOutAtAFrontThatIsCutOff(t *testing.T) {
	needsFirewall(t)
	c, ctx := startCluster(t), patient(t)
	f := c.startFront("--timeout", "5s")
	client, service := connect(t, c.Etcd), lpb.NewLockClient(connect(t, f.url).ActiveConnection())
	must(client.Put(ctx, "job/holder", ""))
	request := &lpb.LockRequest{Name: []byte("job"), Lease: int64(must(client.Grant(ctx, 600)).ID)}
	ended := make(chan error, 1)
	eventually(t, "it joined", func() bool { // A stall can have the call refused, or ended early.
		go func() { _, err := service.Lock(ctx, request); ended <- err }()
		eventually(t, "it joined or failed", func() bool { return len(ended) > 0 || count(ctx, client, "job/") == 2 })
		return len(ended) == 0 || <-ended == nil
	})
	f.cutOff(t)
	expectError(t, rpctypes.ErrTimeout)(nil, <-ended)
}

func TestAWaitEndsWithItsLeaseOrItsCallersDeadline(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	service, name := lpb.NewLockClient(client.ActiveConnection()), []byte("job")
	must(service.Lock(ctx, &lpb.LockRequest{Name: name, Lease: int64(must(client.Grant(ctx, 600)).ID)}))
	lease := must(client.Grant(ctx, 600)).ID
	request := &lpb.LockRequest{Name: name, Lease: int64(lease)}
	awaitQueue := func(length int64) {
		eventually(t, fmt.Sprint("the queue had ", length), func() bool { return count(ctx, client, "job/") == length })
	}

	// These callers name a deadline, and never cancel.
	post := func(by *http.Client, path, kind string, body []byte) *http.Response {
		call := must(http.NewRequestWithContext(ctx, "POST", c.Etcd+path, bytes.NewReader(body)))
		call.Header.Set("Content-Type", kind)
		call.Header.Set("Grpc-Timeout", "300m")
		response := must(by.Do(call))
		must(io.ReadAll(response.Body))
		return response
	}
	expect(t, "the JSON status", post(http.DefaultClient, lock.json, "application/json", []byte(text(objectOf(request)))).StatusCode, 504)
	awaitQueue(1)
	expect(t, "the gRPC status", post(plainHTTP2(), lock.grpc, "application/grpc", framed(request)).Header.Get("Grpc-Status"), "4")
	awaitQueue(1)

	lease = must(client.Grant(ctx, 600)).ID
	ended := make(chan error)
	go func() { _, err := service.Lock(ctx, &lpb.LockRequest{Name: name, Lease: int64(lease)}); ended <- err }()
	eventually(t, "it joined", func() bool { return count(ctx, client, fmt.Sprintf("job/%x", lease)) == 1 })
	must(client.Revoke(ctx, lease))
	expectError(t, concurrency.ErrSessionExpired)(nil, <-ended)
}

func TestAFrontThatStopsFailsNoPut(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	for range 10 {
		f := c.startFront()
		client := connect(t, f.url, c.Etcd)
		must(connect(t, f.url).Get(ctx, "a"))
		var stopped atomic.Bool
		var made atomic.Int64
		var writers sync.WaitGroup
		writers.Go(func() {
			for ; !stopped.Load(); made.Add(1) {
				if _, err := client.Put(ctx, "a", strings.Repeat("v", 2000)); err != nil {
					t.Error(err)
				}
			}
		})
		eventually(t, "puts were made", func() bool { return made.Load() > 20 })
		f.end(syscall.SIGTERM)
		stopped.Store(true)
		writers.Wait()
	}
}
