package etcd

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	epb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

func expectError(t *testing.T, wanted error) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err == nil || rpctypes.ErrorDesc(err) != wanted.Error() {
			t.Fatalf("got %v, and wanted %v", err, wanted)
		}
	}
}

func count(ctx context.Context, client *clientv3.Client, prefix string) int64 {
	return must(client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
}

// It puts key(i) for each i, a hundred at a time.
func fill(ctx context.Context, client *clientv3.Client, total int, key func(int) string, value string) {
	var writers sync.WaitGroup
	for first := range 100 {
		writers.Go(func() {
			for i := first; i < total; i += 100 {
				must(client.Put(ctx, key(i), value))
			}
		})
	}
	writers.Wait()
}

func TestWhatIsPastALimitOrUnsupportedIsRefusedWhole(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	f := c.startFront()
	client, tooLarge := connect(t, f.url), expectError(t, rpctypes.ErrRequestTooLarge)
	must(client.Put(ctx, strings.Repeat("k", 1024), strings.Repeat("v", 64<<10)))
	tooLarge(client.Put(ctx, "a", strings.Repeat("v", 64<<10+1)))
	f.await(t, "the value is 65537 bytes long; at most 65536")
	tooLarge(client.Put(ctx, strings.Repeat("k", 1025), ""))
	fill(ctx, client, 1025, func(i int) string { return fmt.Sprint("many/", i) }, "")
	tooLarge(client.Delete(ctx, "many/", clientv3.WithPrefix()))
	expect(t, "keys", count(ctx, client, "many/"), 1025)
	expectError(t, rpctypes.ErrDuplicateKey)(client.Txn(ctx).Then(clientv3.OpPut("z", ""), clientv3.OpDelete("y", clientv3.WithFromKey())).Commit())

	notCapable := expectError(t, rpctypes.ErrNotCapable)
	notCapable(client.MemberRemove(ctx, 1))
	notCapable(client.UserAdd(ctx, "ada", "secret"))
	notCapable(client.Defragment(ctx, f.url))

	reader := connect(t, c.startFront("--key", c.Key).url)
	expect(t, "keys", count(ctx, reader, "many/"), 1025)
	expectError(t, rpctypes.ErrPermissionDenied)(reader.Put(ctx, "a", ""))
	expectError(t, rpctypes.ErrPermissionDenied)(reader.Grant(ctx, 60))

	c.run("set-space", "etcd", "--max-bytes", "700000")
	expectError(t, rpctypes.ErrNoSpace)(client.Put(ctx, "a", strings.Repeat("v", 60_000)))

	fromAPage := must(http.NewRequest("POST", f.url+"/v3/kv/put", strings.NewReader(`{"key": "YQ=="}`)))
	fromAPage.Header.Set("Origin", "https://example.com")
	expect(t, "the status for a web page", must(http.DefaultClient.Do(fromAPage)).StatusCode, 403)
	expect(t, "keys", count(ctx, client, "a"), 0)
}

func TestALeaseLivesWhileItIsKeptAliveThroughAnyFront(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	first := c.startFront()
	client := connect(t, first.url, c.Etcd)
	kept, dropped := must(client.Grant(ctx, 12)).ID, must(client.Grant(ctx, 13)).ID
	must(client.KeepAlive(ctx, kept))
	must(client.Put(ctx, "kept", "", clientv3.WithLease(kept)))
	must(client.Put(ctx, "dropped/1", "", clientv3.WithLease(dropped)))
	last := must(client.Put(ctx, "dropped/2", "", clientv3.WithLease(dropped))).Header.Revision
	watch := client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(last+1))
	first.end(syscall.SIGTERM)

	events := (<-watch).Events
	expect(t, "the keys that ended together", len(events), 2)
	expect(t, "the first", string(events[0].Kv.Key), "dropped/1")
	expect(t, "its time to live", must(client.TimeToLive(ctx, dropped)).TTL, -1)
	expect(t, "kept keys", count(ctx, client, "kept"), 1)
}

func TestANewFrontHasTheHistoryAndASlowWatcherMissesNothing(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	first := must(client.Put(ctx, "k/0", "first")).Header.Revision
	fill(ctx, client, 6000, func(i int) string { return fmt.Sprint("k/", i%50) }, strings.Repeat("v", 1500))

	late := connect(t, c.startFront().url)
	var readers sync.WaitGroup
	for i := range 50 { // While it loads, it shows no old state.
		readers.Go(func() {
			time.Sleep(time.Duration(i) * 2 * time.Millisecond)
			if got := must(late.Get(ctx, "k/1", clientv3.WithSerializable())); len(got.Kvs) == 0 || got.Kvs[0].Version != 120 {
				t.Errorf("a serializable read gave the revision %d", got.Header.Revision)
			}
		})
	}
	readers.Wait()
	expect(t, "an old value", string(must(late.Get(ctx, "k/0", clientv3.WithRev(first))).Kvs[0].Value), "first")
	stream := must(pb.NewWatchClient(late.ActiveConnection()).Watch(ctx))
	check(stream.Send(creation(&pb.WatchCreateRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), StartRevision: first, PrevKv: true})))
	check(stream.CloseSend())
	fill(ctx, client, 1000, func(i int) string { return fmt.Sprint("k/", i%50) }, "") // It does not read meanwhile.
	versions, last := map[string]int64{}, int64(0)
	for seen := 0; seen < 7001; {
		for _, event := range must(stream.Recv()).Events {
			versions[string(event.Kv.Key)]++
			expect(t, "the version", event.Kv.Version, versions[string(event.Kv.Key)])
			expect(t, "the version before", event.PrevKv.GetVersion(), event.Kv.Version-1)
			expect(t, "revisions rise", event.Kv.ModRevision > last, true)
			last, seen = event.Kv.ModRevision, seen+1
		}
	}

	// One revision of over a megabyte comes in fragments.
	fill(ctx, client, 40, func(i int) string { return fmt.Sprint("large/", i) }, strings.Repeat("v", 60_000))
	deleted := must(client.Delete(ctx, "large/", clientv3.WithPrefix())).Header.Revision
	small := must(clientv3.New(clientv3.Config{Endpoints: []string{c.Etcd}, MaxCallSendMsgSize: 1500 << 10, MaxCallRecvMsgSize: 1500 << 10}))
	defer small.Close()
	watch := small.Watch(ctx, "large/", clientv3.WithPrefix(), clientv3.WithRev(deleted), clientv3.WithPrevKV(), clientv3.WithFragment())
	expect(t, "events", len((<-watch).Events), 40)
}

func TestAFrontThatTheFloorHasPassedLoadsAgainAndSaysSo(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	c.run("set-space", "etcd", "--max-bytes", "400000")
	f := c.startFront()
	client, other := connect(t, f.url), connect(t, c.Etcd)
	must(client.Put(ctx, "gone", ""))
	watch := client.Watch(ctx, "gone", clientv3.WithCreatedNotify())
	<-watch
	pause(t, f.Process.Pid)
	must(other.Delete(ctx, "gone"))
	churn := func() { fill(ctx, other, 3000, func(i int) string { return fmt.Sprint("k/", i%100) }, "") }
	churn()
	var meanwhile sync.WaitGroup
	meanwhile.Go(churn)
	signal(f.Process.Pid, syscall.SIGCONT)
	if response := <-watch; !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Fatalf("the watch got %+v", response)
	}
	meanwhile.Wait()
	all := func(from *clientv3.Client) string {
		return fmt.Sprint(must(from.Get(ctx, "", clientv3.WithPrefix())).Kvs)
	}
	expect(t, "the keys", all(client), all(other))
}

// The front plans on its copy, which still has more keys than a commit may compare.
func TestAFrontThatIsBehindRefusesNothingForKeysThatAreGone(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	f := c.startFront()
	client, other := connect(t, f.url), connect(t, c.Etcd)
	whileEmpty := func() (*clientv3.TxnResponse, error) {
		isEmpty := clientv3.Compare(clientv3.CreateRevision("job/"), "=", 0).WithPrefix()
		return client.Txn(ctx).If(isEmpty).Then(clientv3.OpPut("idle", "yes")).Else(clientv3.OpPut("idle", "no")).Commit()
	}
	for range 3 {
		fill(ctx, other, 1200, func(i int) string { return fmt.Sprint("job/", i%2, "/", i) }, "")
		expect(t, "jobs", count(ctx, client, "job/"), 1200)
		expectError(t, rpctypes.ErrRequestTooLarge)(whileEmpty())
		pause(t, f.Process.Pid)
		must(other.Delete(ctx, "job/0", clientv3.WithPrefix()))
		must(other.Delete(ctx, "job/1", clientv3.WithPrefix()))
		time.AfterFunc(200*time.Millisecond, func() { signal(f.Process.Pid, syscall.SIGCONT) })
		expect(t, "whether it found no job", must(whileEmpty()).Succeeded, true)
	}
}

func TestAFrontWithNoClusterRefusesAndThenRecovers(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	f := c.startFront("--timeout", "3s")
	client := connect(t, f.url)
	must(connect(t, c.Etcd).Put(ctx, "a", "1"))
	eventually(t, "it was healthy", func() bool { return f.health() == 200 })
	strict := client.Watch(clientv3.WithRequireLeader(ctx), "a", clientv3.WithCreatedNotify())
	resuming := client.Watch(ctx, "a", clientv3.WithRev(must(client.Get(ctx, "a")).Header.Revision+1))
	<-strict

	replicas := c.awaitHealth().Replicas[:3]
	resume := sync.OnceFunc(func() {
		for _, replica := range replicas {
			signal(replica.Pid, syscall.SIGCONT)
		}
	})
	defer resume()
	for _, replica := range replicas {
		pause(t, replica.Pid)
	}
	ended := <-strict
	expectError(t, rpctypes.ErrNoLeader)(nil, ended.Err())
	expect(t, "its health", f.health(), 503)
	expectError(t, rpctypes.ErrNoLeader)(pb.NewKVClient(client.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte("a")}))
	expect(t, "a serializable read", string(must(client.Get(ctx, "a", clientv3.WithSerializable())).Kvs[0].Value), "1")

	resume()
	eventually(t, "a put worked", func() bool { _, err := client.Put(ctx, "a", "2"); return err == nil })
	expect(t, "the other watch's event", string((<-resuming).Events[0].Kv.Value), "2")
}

func TestTheLockServiceSharesAQueueWithGosMutex(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client, other := connect(t, c.Etcd), connect(t, c.startFront().url)
	held := concurrency.NewMutex(must(concurrency.NewSession(client, concurrency.WithTTL(600))), "job")
	check(held.Lock(ctx))
	awaitLine := func(length int64) {
		t.Helper()
		eventually(t, fmt.Sprint("the line had ", length), func() bool { return count(ctx, client, "job/") == length })
	}
	wait := func(ctx context.Context, lease clientv3.LeaseID) chan error {
		ended := make(chan error, 1)
		go func() {
			_, err := lpb.NewLockClient(other.ActiveConnection()).Lock(ctx, &lpb.LockRequest{Name: []byte("job"), Lease: int64(lease)})
			ended <- err
		}()
		return ended
	}

	// A cancelled call leaves the wait queue, in gRPC and in JSON.
	lease := must(client.Grant(ctx, 600)).ID
	brief, cancel := context.WithCancel(ctx)
	wait(brief, lease)
	go http.DefaultClient.Do(must(http.NewRequestWithContext(brief, "POST", c.Etcd+"/v3/lock/lock", strings.NewReader(`{"name": "am9i"}`))))
	awaitLine(3)
	cancel()
	awaitLine(1)

	// But it does not take a retry with it.
	brief, cancel = context.WithCancel(ctx)
	wait(brief, lease)
	awaitLine(2)
	retry, key := wait(ctx, lease), fmt.Sprintf("job/%x", lease)
	eventually(t, "the retry came", func() bool { return must(client.Get(ctx, key)).Kvs[0].Version == 2 })
	cancel()

	doomed := must(client.Grant(ctx, 600)).ID
	expired := wait(ctx, doomed)
	awaitLine(3)
	must(client.Revoke(ctx, doomed))
	select {
	case err := <-retry:
		t.Fatalf("a call ended with %v while the lock was held", err)
	case <-time.After(300 * time.Millisecond):
	}
	check(held.Unlock(ctx))
	check(<-retry)
	expect(t, "a rival's try", held.TryLock(ctx), concurrency.ErrLocked)
	must(client.Delete(ctx, key))
	expectError(t, concurrency.ErrSessionExpired)(nil, <-expired)
}

// The waiter's front learns of the unlock several pages before it learns that the waiter's key is gone.
func TestTheLockServiceGrantsNothingOnOldNews(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	slow := c.startFront("--timeout", "60s")
	client, delayed := connect(t, c.Etcd), connect(t, slow.url).ActiveConnection()
	service := lpb.NewLockClient(client.ActiveConnection())
	for name, contend := range map[string]func(name []byte, lease int64) (any, error){
		"lock": func(name []byte, lease int64) (any, error) {
			return lpb.NewLockClient(delayed).Lock(ctx, &lpb.LockRequest{Name: name, Lease: lease})
		},
		"election": func(name []byte, lease int64) (any, error) {
			return epb.NewElectionClient(delayed).Campaign(ctx, &epb.CampaignRequest{Name: name, Lease: lease})
		},
	} {
		held, lease := must(service.Lock(ctx, &lpb.LockRequest{Name: []byte(name)})), must(client.Grant(ctx, 600)).ID
		ended := make(chan error)
		go func() { _, err := contend([]byte(name), int64(lease)); ended <- err }()
		eventually(t, "the waiter joined", func() bool { return count(ctx, client, name+"/") == 2 })
		must(pb.NewKVClient(delayed).Put(ctx, &pb.PutRequest{Key: []byte("after the join")}))
		pause(t, slow.Process.Pid)
		must(service.Unlock(ctx, &lpb.UnlockRequest{Key: held.Key}))
		fill(ctx, client, 1000, func(i int) string { return fmt.Sprint("other/", i) }, "")
		must(client.Revoke(ctx, lease))
		must(service.Lock(ctx, &lpb.LockRequest{Name: []byte(name)}))
		signal(slow.Process.Pid, syscall.SIGCONT)
		expectError(t, concurrency.ErrSessionExpired)(nil, <-ended)
	}
}

// A first try that was delayed joins after its retry, and its front hears late that it was cancelled.
func TestTheLockServiceWithdrawsNoKeyThatAnotherCallHolds(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	slow := c.startFront()
	client, delayed := connect(t, c.Etcd), connect(t, slow.url)
	request := &lpb.LockRequest{Name: []byte("job"), Lease: int64(must(client.Grant(ctx, 600)).ID)}
	key, service := fmt.Sprintf("job/%x", request.Lease), lpb.NewLockClient(client.ActiveConnection())
	version := func() (version int64) {
		for _, kv := range must(delayed.Get(ctx, key)).Kvs {
			version = kv.Version
		}
		return version
	}
	for range 5 {
		ahead := must(service.Lock(ctx, &lpb.LockRequest{Name: request.Name}))
		var retry sync.WaitGroup
		retry.Go(func() { must(service.Lock(ctx, request)) })
		eventually(t, "the retry joined", func() bool { return version() == 1 })
		brief, cancel := context.WithCancel(ctx)
		go lpb.NewLockClient(delayed.ActiveConnection()).Lock(brief, request)
		eventually(t, "the first try joined", func() bool { return version() == 2 })
		pause(t, slow.Process.Pid)
		cancel()
		must(service.Unlock(ctx, &lpb.UnlockRequest{Key: ahead.Key}))
		retry.Wait()
		signal(slow.Process.Pid, syscall.SIGCONT)
		time.Sleep(200 * time.Millisecond)
		expect(t, "the version of the holder's key", version(), 2)
		must(client.Delete(ctx, key))
	}

	// Calls that share a key still leave the wait queue once all are cancelled.
	must(service.Lock(ctx, &lpb.LockRequest{Name: request.Name}))
	brief, cancel := context.WithCancel(ctx)
	for i := range int64(2) {
		go service.Lock(brief, request)
		eventually(t, "a call joined", func() bool { return version() == i+1 })
	}
	cancel()
	eventually(t, "they left", func() bool { return version() == 0 })
}

func TestTheElectionServiceObservesGosElection(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client, other := connect(t, c.Etcd), connect(t, c.startFront().url)
	service := epb.NewElectionClient(other.ActiveConnection())
	election := concurrency.NewElection(must(concurrency.NewSession(client, concurrency.WithTTL(600))), "boss")
	observed := election.Observe(ctx) // From a new space's first revision.
	stream := must(service.Observe(ctx, &epb.LeaderRequest{Name: []byte("boss")}))
	expectLeader := func(value string) {
		t.Helper()
		expect(t, "the service's leader", string(must(stream.Recv()).Kv.Value), value)
		expect(t, "Go's leader", string((<-observed).Kvs[0].Value), value)
	}
	check(election.Campaign(ctx, "ada"))
	expectLeader("ada")
	go service.Campaign(ctx, &epb.CampaignRequest{Name: []byte("boss"), Lease: int64(must(other.Grant(ctx, 600)).ID), Value: []byte("bob")})
	eventually(t, "both stood", func() bool { return count(ctx, client, "boss/") == 2 })
	check(election.Proclaim(ctx, "ada again"))
	expectLeader("ada again")
	check(election.Resign(ctx))
	expectLeader("bob")
}

func TestAnObserverFollowsALeaderThatRejoinsAtTheBack(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	must(client.Put(ctx, "boss/a", "first"))
	observer := must(epb.NewElectionClient(client.ActiveConnection()).Observe(ctx, &epb.LeaderRequest{Name: []byte("boss")}))
	hears := func(value string) { expect(t, "the leader's value", string(must(observer.Recv()).Kv.Value), value) }
	hears("first")
	must(client.Put(ctx, "boss/b", "second"))
	must(client.Put(ctx, "boss/a", "proclaimed"))
	must(client.Delete(ctx, "boss/a"))
	must(client.Put(ctx, "boss/a", "third"))
	must(client.Delete(ctx, "boss/b"))
	must(client.Delete(ctx, "boss/a"))
	must(client.Put(ctx, "boss/a", "fourth"))
	for _, value := range []string{"proclaimed", "second", "third", "fourth"} {
		hears(value)
	}
}

func TestALeaderThatProclaimsWithoutItsLeaseStillEndsWithIt(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	elections := epb.NewElectionClient(client.ActiveConnection())
	lease := must(client.Grant(ctx, 600)).ID
	leader := must(elections.Campaign(ctx, &epb.CampaignRequest{Name: []byte("boss"), Lease: int64(lease)})).Leader
	leader.Lease = 0
	must(elections.Proclaim(ctx, &epb.ProclaimRequest{Leader: leader, Value: []byte("news")}))
	expect(t, "its value", string(must(client.Get(ctx, string(leader.Key))).Kvs[0].Value), "news")
	must(client.Revoke(ctx, lease))
	expect(t, "contenders", count(ctx, client, "boss/"), 0)
}

func TestGosTransactionalMemoryLosesNoUpdate(t *testing.T) {
	c := startCluster(t)
	urls := c.startFronts(2)
	var adders sync.WaitGroup
	for i := range 6 {
		client := connect(t, urls[i%2])
		adders.Go(func() {
			for range 25 {
				must(concurrency.NewSTM(client, func(memory concurrency.STM) error {
					memory.Put("left", memory.Get("right")+"x")
					memory.Put("right", memory.Get("left"))
					return nil
				}))
			}
		})
	}
	adders.Wait()
	expect(t, "the record", strings.Count(c.run("get-record", "etcd", "right"), strings.Repeat("x", 150)), 1)
}

func TestBeyondLoopbackAClientNeedsACertificate(t *testing.T) {
	c, folder := startCluster(t), t.TempDir()
	in := func(name string) string { return filepath.Join(folder, name) }
	for _, each := range [][2]string{{"ca"}, {"stranger"}, {"front", "ca"}, {"client", "ca"}} {
		name, issuer := each[0], each[1]
		words := []string{"req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=" + name,
			"-addext", "subjectAltName=IP:127.0.0.1", "-keyout", in(name + ".key"), "-out", in(name + ".pem")}
		if issuer != "" {
			words = append(words, "-CA", in(issuer+".pem"), "-CAkey", in(issuer+".key"))
		}
		check(exec.Command("openssl", words...).Run())
	}
	tls := []string{"--certificate", in("front.pem"), "--certificate-key", in("front.key")}
	mutual := append(tls[:4:4], "--client-ca", in("ca.pem"))
	for wanted, flags := range map[string][]string{
		"--client-ca":             append([]string{"--space", "etcd", "--listen", "0.0.0.0:0"}, tls...),
		"with --advertise":        append([]string{"--space", "etcd", "--listen", "0.0.0.0:0"}, mutual...),
		"like https://HOST:PORT":  {"--space", "etcd", "--listen", "127.0.0.1:0", "--advertise", "host:2379"},
		"there is no space named": {"--space", "ectd", "--listen", "127.0.0.1:0", "--timeout", "60s"},
	} {
		launch(t, c.command(append([]string{"etcd"}, flags...)...)).await(t, wanted)
	}

	url := c.startFront(mutual...).url
	for name, works := range map[string]bool{"client": true, "stranger": false, "": false} {
		ctl := []string{"--endpoints", url, "--cacert", in("ca.pem"), "put", "a", name, "--command-timeout", map[bool]string{true: "60s", false: "1s"}[works]}
		curl := []string{"--silent", "--fail", "--cacert", in("ca.pem"), url + "/health"} // It offers HTTP/2.
		if name != "" {
			own := []string{"--cert", in(name + ".pem"), "--key", in(name + ".key")}
			ctl, curl = append(ctl, own...), append(curl, own...)
		}
		expect(t, "etcdctl works for "+name, exec.Command("etcdctl", ctl...).Run() == nil, works)
		expect(t, "curl works for "+name, exec.Command("curl", curl...).Run() == nil, works)
	}
	expect(t, "the value", string(must(connect(t, c.Etcd).Get(patient(t), "a")).Kvs[0].Value), "client")
}
