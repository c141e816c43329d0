package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestNoFrontServesANewRequestBelowACompaction(t *testing.T) {
	forEachVersion(t, func(t *testing.T, c *cluster) {
		ctx, stale := patient(t), c.startFront()
		client, other := connect(t, stale.url), connect(t, c.Etcd)
		isCompacted := expectError(t, rpctypes.ErrCompacted)
		for _, ask := range []func(old int64){
			func(old int64) {
				isCompacted(client.Txn(ctx).Then(clientv3.OpPut("copy", ""), clientv3.OpGet("a", clientv3.WithRev(old))).Commit())
			},
			func(old int64) { isCompacted(client.Get(ctx, "a", clientv3.WithRev(old), clientv3.WithSerializable())) },
			func(old int64) {
				first := <-client.Watch(ctx, "a", clientv3.WithRev(old))
				isCompacted(nil, first.Err())
			},
		} {
			old := must(client.Put(ctx, "a", "old")).Header.Revision
			newest := must(client.Put(ctx, "a", "new")).Header.Revision
			heal := stale.cutOff(t)
			must(other.Compact(ctx, newest))
			soon(heal)
			ask(old)
		}
		expect(t, "copies", count(ctx, other, "copy"), 0)
	})
}

func TestOneOfSeveralCompactionsAtARevisionSucceeds(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd, c.startFront().url)
	revision := must(client.Put(ctx, "a", "")).Header.Revision
	var callers sync.WaitGroup
	var made atomic.Int64
	for range 8 {
		callers.Go(func() {
			if _, err := client.Compact(ctx, revision); err == nil {
				made.Add(1)
			} else if err != rpctypes.ErrCompacted {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	expect(t, "compactions", made.Load(), 1)
}

// The backlog is more than a stream takes at once.
func TestAWatchOutlivesACompactionWhileItsFrontIsStalled(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	stalled := c.startFront()
	client, other := connect(t, stalled.url), connect(t, c.Etcd)
	must(client.Put(ctx, "a", ""))
	watch := client.Watch(ctx, "a", clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	<-watch
	resume := stalled.pause(t)
	fill(ctx, other, 200, func(int) string { return "a" }, strings.Repeat("v", 8000))
	must(other.Compact(ctx, must(other.Put(ctx, "b", "")).Header.Revision))
	resume()
	for version := int64(1); version <= 200; {
		response := <-watch
		check(response.Err())
		for _, event := range response.Events {
			expect(t, "the version before", event.PrevKv.GetVersion(), version)
			version++
		}
	}
}

// Node's client resumes after the last header that it has seen.
func TestAStaleFrontNamesNoRevisionFromBeforeAWatch(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	stale := c.startFront()
	client := connect(t, stale.url)
	must(client.Put(ctx, "a", "old"))
	heal := stale.cutOff(t)
	newest := must(connect(t, c.Etcd).Put(ctx, "a", "new")).Header.Revision
	stream := must(pb.NewWatchClient(client.ActiveConnection()).Watch(ctx))
	check(stream.Send(creation(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: newest + 1})))
	soon(heal)
	expect(t, "the revision of the confirmation", must(stream.Recv()).Header.Revision, newest)
}

// Patroni overlooks a cancellation, and notices only the end of its stream.
func TestAStreamEndsWhenOneOfItsWatchesHasLostItsHistory(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	c.run("set-space", "etcd", "--max-bytes", "40000")
	stalled := c.startFront()
	stream := must(pb.NewWatchClient(connect(t, stalled.url).ActiveConnection()).Watch(ctx))
	check(stream.Send(creation(&pb.WatchCreateRequest{Key: []byte("quiet")})))
	must(stream.Recv())
	resume := stalled.pause(t)
	fill(ctx, connect(t, c.Etcd), 400, func(int) string { return "busy" }, "")
	resume()
	expect(t, "it was compacted", must(stream.Recv()).CompactRevision > 0, true)
	_, err := stream.Recv()
	expect(t, "the end", rpctypes.ErrorDesc(err), "a watch fell behind the history that is kept")
}

// The records as of `start`, and every event from there to the put of "end".
func historyAt(ctx context.Context, client *clientv3.Client, start int64) string {
	var history strings.Builder
	fmt.Fprintln(&history, must(client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(start))).Kvs)
	for response := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(start), clientv3.WithPrevKV()) {
		check(response.Err())
		for _, event := range response.Events {
			if fmt.Fprintln(&history, event); string(event.Kv.Key) == "end" {
				return history.String()
			}
		}
	}
	panic("the watch ended")
}

// Each write moves the floor of this full space. Half of its keys are older than all its history.
func TestAFrontThatLoadsABusySpaceHasAllItsHistory(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	c.run("set-space", "etcd", "--max-bytes", "8000000")
	client, value := connect(t, c.Etcd), strings.Repeat("v", 700)
	key := func(i int) string { return fmt.Sprint("k/", i%3000) }
	fill(ctx, client, 3000, key, value)
	fill(ctx, client, 8000, func(i int) string { return key(2 * i) }, value)
	var stopped atomic.Bool
	var writers sync.WaitGroup
	defer stopped.Store(true)
	for i := range uint64(2) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(i, 0)); !stopped.Load(); {
				if busy := key(2 * random.IntN(1500)); random.IntN(4) == 0 {
					must(client.Delete(ctx, busy))
				} else {
					must(client.Put(ctx, busy, value))
				}
			}
		})
	}
	late := []*clientv3.Client{connect(t, c.startFront().url)}
	must(late[0].Get(ctx, "k/1"))
	late = append(late, connect(t, c.startFront().url)) // The floor comes to rest during its load.
	stopped.Store(true)
	writers.Wait()

	c.run("set-space", "etcd", "--max-bytes", "16000000")
	must(client.Put(ctx, "end", ""))
	floor := must(strconv.ParseInt(regexp.MustCompile(`floor=(\d+)`).FindStringSubmatch(c.run("spaces"))[1], 10, 64))
	wanted := historyAt(ctx, client, floor+1)
	for _, each := range late {
		expect(t, "it has the same history", historyAt(ctx, each, floor+1) == wanted, true)
	}
}
