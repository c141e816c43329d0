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
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	epb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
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

// Calls with one lease, behind a holder.
type sharedKey struct {
	t      *testing.T
	ctx    context.Context
	client *clientv3.Client
	lease  clientv3.LeaseID
	key    string
}

func shareKey(t *testing.T, ctx context.Context, client *clientv3.Client) sharedKey {
	must(client.Put(ctx, "job/holder", ""))
	lease := must(client.Grant(ctx, 600)).ID
	return sharedKey{t, ctx, client, lease, fmt.Sprintf("job/%x", lease)}
}

func (s sharedKey) campaign(ctx context.Context, at *clientv3.Client) chan error {
	ended := make(chan error, 1)
	go func() {
		request := &epb.CampaignRequest{Name: []byte("job"), Lease: int64(s.lease), Value: []byte("starting")}
		_, err := epb.NewElectionClient(at.ActiveConnection()).Campaign(ctx, request)
		ended <- err
	}()
	return ended
}

func (s sharedKey) version() int64 {
	for _, kv := range must(s.client.Get(s.ctx, s.key)).Kvs {
		return kv.Version
	}
	return 0
}

func (s sharedKey) awaitVersion(version int64) {
	eventually(s.t, fmt.Sprint("the key had version ", version), func() bool { return s.version() == version })
}

// Returns once the front has the call, which then ends on the channel.
func (s sharedKey) send(at *clientv3.Client, m method) chan error {
	request := &epb.CampaignRequest{Name: []byte("job"), Lease: int64(s.lease)} // A Lock's has the same fields.
	if m.grpc == campaign.grpc {
		request.Value = []byte("starting")
	}
	call, ended := must(at.ActiveConnection().NewStream(s.ctx, &grpc.StreamDesc{}, m.grpc)), make(chan error, 1)
	check(call.SendMsg(request))
	must(at.Get(s.ctx, s.key, clientv3.WithSerializable())) // It follows on the same connection.
	go func() { ended <- call.RecvMsg(&emptypb.Empty{}) }()
	return ended
}

func TestEveryCallThatWaitsWithAKeyFailsWhenItIsDeleted(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	deleteUnderTwoCalls(t, ctx, client, func(s sharedKey, m method) (first, second chan error) {
		first = s.send(client, m)
		s.awaitVersion(1)
		return first, s.send(client, m)
	})
}

// Neither call's front has seen the other's put.
func TestCallsThatArriveTogetherFailWhenTheirKeyIsDeleted(t *testing.T) {
	needsFirewall(t)
	c, ctx := startCluster(t), patient(t)
	f := c.startFront("--timeout", "3000s") // No call counts as held up.
	client, delayed := connect(t, c.Etcd), connect(t, f.url)
	deleteUnderTwoCalls(t, ctx, client, func(s sharedKey, m method) (first, second chan error) {
		must(delayed.Get(ctx, s.key))
		defer f.cutOff(t)()
		first, second = s.send(delayed, m), s.send(client, m)
		s.awaitVersion(1)
		return first, second
	})
}

func deleteUnderTwoCalls(t *testing.T, ctx context.Context, client *clientv3.Client, begin func(sharedKey, method) (first, second chan error)) {
	for _, m := range []method{lock, campaign} {
		for _, remove := range []func(sharedKey){
			func(s sharedKey) { must(client.Revoke(ctx, s.lease)) },
			func(s sharedKey) {
				must(lpb.NewLockClient(client.ActiveConnection()).Unlock(ctx, &lpb.UnlockRequest{Key: []byte(s.key)}))
			},
		} {
			s := shareKey(t, ctx, client)
			first, second := begin(s, m)
			s.awaitVersion(2)
			remove(s)
			eventually(t, "both calls ended, or the key came back", func() bool { return len(first)+len(second) == 2 || s.version() > 0 })
			expect(t, "the key's version", s.version(), 0)
			expectError(t, concurrency.ErrSessionExpired)(nil, <-first)
			expectError(t, concurrency.ErrSessionExpired)(nil, <-second)
		}
	}
}

// A call's put is held up at its front until its retry waits, or has led and proclaimed.
func TestAnOvertakenCallWinsUnlessItWouldUndoAProclaim(t *testing.T) {
	needsFirewall(t)
	const timeout = 60 * time.Second
	c, ctx := startCluster(t), patient(t)
	f := c.startFront("--timeout", fmt.Sprint(timeout.Seconds(), "s"))
	client, delayed := connect(t, c.Etcd), connect(t, f.url)
	for _, leads := range []bool{false, true} {
		s := shareKey(t, ctx, delayed)
		s.client = client
		heal := f.cutOff(t)
		first, retry := s.send(delayed, campaign), s.campaign(ctx, client)
		s.awaitVersion(1)
		if leads {
			must(client.Delete(ctx, "job/holder"))
			check(<-retry)
			s.proclaim("ready")
		}
		before := must(client.Get(ctx, s.key)).Kvs[0]
		time.Sleep(timeout / 50) // The least that counts as held up.
		heal()
		eventually(t, "the first try ended, or put the key", func() bool { return len(first) > 0 || s.version() != before.Version })
		if leads {
			expect(t, "the key's version", s.version(), before.Version)
			expectError(t, rpctypes.ErrTimeout)(nil, <-first)
		} else {
			expect(t, "the key's place", must(client.Get(ctx, s.key)).Kvs[0].CreateRevision, before.CreateRevision)
			must(client.Delete(ctx, "job/holder"))
			check(<-retry)
			check(<-first)
		}
		must(client.Revoke(ctx, s.lease))
	}
}

// The first try's front is paused while the key is withdrawn, and while a third try leads.
func TestAnOldCampaignUndoesNoProclaim(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	f, client := c.startFront("--timeout", "60s"), connect(t, c.Etcd)
	s := shareKey(t, ctx, client)
	first := s.campaign(ctx, connect(t, f.url))
	s.awaitVersion(1)
	resume := f.pause(t)
	brief, cancel := context.WithCancel(ctx)
	s.campaign(brief, client)
	s.awaitVersion(2)
	cancel()
	s.awaitVersion(0)
	must(client.Delete(ctx, "job/holder"))
	check(<-s.campaign(ctx, client))
	s.proclaim("ready")
	resume()
	<-first
	expect(t, "the leader's value", string(must(client.Get(ctx, s.key)).Kvs[0].Value), "ready")
}

func (s sharedKey) proclaim(value string) {
	leader := &epb.LeaderKey{Name: []byte("job"), Key: []byte(s.key), Lease: int64(s.lease), Rev: must(s.client.Get(s.ctx, s.key)).Kvs[0].CreateRevision}
	must(epb.NewElectionClient(s.client.ActiveConnection()).Proclaim(s.ctx, &epb.ProclaimRequest{Leader: leader, Value: []byte(value)}))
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
