package etcd

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

// A register's value is never put twice, and is empty while the key is absent.
type register struct {
	value    string
	revision int64
}

type access struct {
	key      string
	put      string // Empty for a read.
	ifAt     *int64 // The revision that a swap expects.
	unknown  bool
	saw      register // Before it.
	wrote    bool
	revision int64 // Of the answer's header.
}

func registerIn(kvs ...*mvccpb.KeyValue) register {
	if len(kvs) == 0 || kvs[0] == nil {
		return register{}
	}
	return register{strings.TrimSpace(string(kvs[0].Value)), kvs[0].ModRevision}
}

var registers = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byKey := map[string][]porcupine.Operation{}
		for _, operation := range history {
			key := operation.Input.(access).key
			byKey[key] = append(byKey[key], operation)
		}
		for _, part := range byKey {
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		now, a := state.(register), input.(access)
		writes := a.put != "" && (a.ifAt == nil || *a.ifAt == now.revision)
		if a.wrote != writes || (!a.unknown && a.saw != now) {
			return false, now
		}
		if writes {
			return a.revision > now.revision, register{a.put, a.revision}
		}
		return a.revision >= now.revision, now
	},
}

func (a *access) perform(client *clientv3.Client, padding int) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	write := clientv3.OpPut(a.key, a.put+strings.Repeat(" ", padding), clientv3.WithPrevKV())
	var err error
	switch {
	case a.put == "":
		var got *clientv3.GetResponse
		if got, err = client.Get(ctx, a.key); err == nil {
			a.saw, a.revision = registerIn(got.Kvs...), got.Header.Revision
		}
	case a.ifAt == nil:
		var got clientv3.OpResponse
		if got, err = client.Do(ctx, write); err == nil {
			a.saw, a.wrote, a.revision = registerIn(got.Put().PrevKv), true, got.Put().Header.Revision
		}
	default:
		var got *clientv3.TxnResponse
		got, err = client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(a.key), "=", *a.ifAt)).
			Then(clientv3.OpGet(a.key), write).Else(clientv3.OpGet(a.key)).Commit()
		if err == nil {
			a.saw, a.wrote, a.revision = registerIn(got.Responses[0].GetResponseRange().Kvs...), got.Succeeded, got.Header.Revision
		}
	}
	a.unknown = err != nil
}

type load struct {
	began     time.Time
	stopped   atomic.Bool
	workers   sync.WaitGroup
	mutex     sync.Mutex
	history   []porcupine.Operation
	answered  atomic.Int64
	holders   atomic.Int64
	token     atomic.Int64
	handovers atomic.Int64
}

func (l *load) useRegisters(client *clientv3.Client, id int, random *rand.Rand) {
	seen := map[string]int64{}
	for count := 0; !l.stopped.Load(); count++ {
		a := access{key: fmt.Sprint("r/", random.IntN(6))}
		if kind := random.IntN(3); kind > 0 {
			a.put = fmt.Sprint(id, "-", count)
			if revision := seen[a.key]; kind == 2 {
				a.ifAt = &revision
			}
		}
		called := time.Since(l.began)
		a.perform(client, []int{0, 0, 0, 3000}[random.IntN(4)])
		returned := time.Since(l.began)
		l.mutex.Lock()
		l.history = append(l.history, porcupine.Operation{ClientId: id, Input: a, Call: int64(called), Return: int64(returned)})
		l.mutex.Unlock()
		if seen[a.key] = a.saw.revision; !a.unknown {
			l.answered.Add(1)
		}
		time.Sleep(2 * time.Millisecond) // This bounds the history.
	}
}

// After any error it gives up its session, whose key a late delete could otherwise take.
func (l *load) useLock(t *testing.T, client *clientv3.Client) {
	for ctx := patient(t); !l.stopped.Load(); {
		granted, err := client.Grant(ctx, 3600)
		if err != nil {
			continue
		}
		session := must(concurrency.NewSession(client, concurrency.WithLease(granted.ID)))
		for mutex := concurrency.NewMutex(session, "lock"); !l.stopped.Load() && mutex.Lock(ctx) == nil; {
			token := mutex.Header().Revision
			if l.holders.Add(1) != 1 || l.token.Swap(token) >= token {
				t.Errorf("%x got the lock at %d, beside another or after a later one", granted.ID, token)
			}
			time.Sleep(time.Millisecond)
			l.holders.Add(-1)
			if l.handovers.Add(1); mutex.Unlock(ctx) != nil {
				break
			}
		}
		session.Orphan()
		for ctx.Err() == nil {
			if _, err := client.Revoke(ctx, granted.ID); err == nil || strings.Contains(err.Error(), "not found") {
				break
			}
		}
	}
}

func (l *load) awaitProgress(t *testing.T) {
	t.Helper()
	answered, handovers := l.answered.Load(), l.handovers.Load()
	eventually(t, "calls and handovers went on", func() bool {
		return l.answered.Load() > answered+500 && l.handovers.Load() > handovers+5
	})
}

type clusterStatus struct {
	Healthy                           bool
	Leader, Sequencer                 int
	Replicas, Sequencers, Controllers []struct{ Pid int }
}

func (c *cluster) awaitHealth() (status clusterStatus) {
	c.t.Helper()
	eventually(c.t, "the cluster was healthy", func() bool {
		output, _ := c.command("status", "--json").Output()
		return json.Unmarshal(output, &status) == nil && status.Healthy
	})
	return status
}

func signal(pid int, signal syscall.Signal) {
	if pid <= 0 {
		panic("the status shows no pid")
	}
	check(syscall.Kill(pid, signal))
}

// Its threads run on for a moment after the signal.
func pause(t *testing.T, pid int) {
	signal(pid, syscall.SIGSTOP)
	eventually(t, "it had stopped", func() bool {
		return !slices.ContainsFunc(must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))), func(file string) bool {
			stat, err := os.ReadFile(file)
			return err == nil && !strings.Contains(string(stat), ") T ")
		})
	})
}

// A revocation's answer names the space's revision, and may be the first answer that a front gets.
func TestAFrontThatStartsInAnOutageHasEveryKey(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	must(client.Put(ctx, "old", "value"))
	for range 8 { // One start in ten meets that order.
		var leases []clientv3.LeaseID
		for range 16 {
			leases = append(leases, must(client.Grant(ctx, 600)).ID)
		}
		status := c.awaitHealth()
		servers := append(status.Controllers, status.Sequencers...) // A controller would restart its sequencer.
		for _, each := range servers {
			pause(t, each.Pid)
		}
		late := connect(t, c.startFront("--timeout", "60s").url)
		var callers sync.WaitGroup
		for i, lease := range leases {
			if i == len(leases)/2 {
				for _, each := range servers {
					signal(each.Pid, syscall.SIGCONT)
				}
			}
			callers.Go(func() { must(late.Revoke(ctx, lease)) })
			time.Sleep(20 * time.Millisecond)
		}
		callers.Wait()
		expect(t, "old keys", count(ctx, late, "old"), 1)
	}
}

// All the puts up to the one of "end".
func eventsOf(t *testing.T, watch clientv3.WatchChan) (events []register) {
	for response := range watch {
		for _, event := range response.Events {
			if events = append(events, registerIn(event.Kv)); string(event.Kv.Value) == "end" {
				return events
			}
		}
	}
	t.Error("a watch ended")
	return nil
}

func TestAHistoryUnderFaultsIsLinearizable(t *testing.T) {
	c, random := startCluster(t), rand.New(rand.NewPCG(seed(t), 0))
	c.run("set-space", "etcd", "--max-bytes", "1000000000") // So that no watch is compacted.
	var fronts []*front
	var urls []string
	for range 3 {
		fronts = append(fronts, c.startFront("--timeout", "5s", "--listen", freeAddress()))
		urls = append(urls, fronts[len(fronts)-1].url)
	}
	start := must(connect(t, urls...).Get(patient(t), "r/")).Header.Revision
	l := &load{began: time.Now()}
	watched := make([][]register, 3)
	var watchers sync.WaitGroup
	for i := range watched {
		watch := connect(t, urls...).Watch(patient(t), "r/", clientv3.WithPrefix(), clientv3.WithRev(start))
		watchers.Go(func() { watched[i] = eventsOf(t, watch) })
	}
	for id := range 12 {
		client, own := connect(t, urls...), rand.New(rand.NewPCG(random.Uint64(), 0))
		l.workers.Go(func() { l.useRegisters(client, id, own) })
		if id < 3 {
			l.workers.Go(func() { l.useLock(t, client) })
		}
	}
	defer l.stopped.Store(true)

	for round := range 3 {
		l.awaitProgress(t)
		fronts[round].end(syscall.SIGKILL)
		l.awaitProgress(t)
		fronts[round] = c.startFront("--timeout", "5s", "--listen", strings.TrimPrefix(urls[round], "http://"))

		status := c.awaitHealth()
		signal(status.Replicas[status.Leader].Pid, syscall.SIGKILL)
		l.awaitProgress(t)
		launch(t, c.command("replica", fmt.Sprint(status.Leader)))

		status = c.awaitHealth()
		signal(status.Sequencers[status.Sequencer].Pid, syscall.SIGKILL) // The controller starts it again.
		l.awaitProgress(t)

		paused := fronts[random.IntN(len(fronts))].Process.Pid
		signal(paused, syscall.SIGSTOP)
		time.Sleep(300 * time.Millisecond)
		signal(paused, syscall.SIGCONT)
	}
	l.awaitProgress(t)
	l.stopped.Store(true)
	l.workers.Wait()
	must(connect(t, c.Etcd).Put(patient(t), "r/end", "end"))
	watchers.Wait()
	for _, other := range watched[1:] {
		expect(t, "the watchers agree", slices.Equal(other, watched[0]), true)
	}
	checkHistory(t, l.history, watched[0])
	t.Logf("%d calls, of which %d were answered, and %d handovers", len(l.history), l.answered.Load(), l.handovers.Load())
}

func checkHistory(t *testing.T, recorded []porcupine.Operation, events []register) {
	putAt := map[string]int64{}
	for i, event := range events {
		if _, again := putAt[event.value]; again || (i > 0 && event.revision <= events[i-1].revision) {
			t.Fatalf("the event %v is repeated or out of order", event)
		}
		putAt[event.value] = event.revision
	}
	// The events tell whether a write with no answer was made.
	var history, answered []porcupine.Operation
	for _, operation := range recorded {
		a := operation.Input.(access)
		revision, made := putAt[a.put]
		if !a.unknown {
			expect(t, a.put+" has an event at its revision", made && revision == a.revision, a.wrote)
			expect(t, a.put+" has an event", made, a.wrote)
			answered = append(answered, operation)
		} else if made {
			a.wrote, a.revision = true, revision
			operation.Input, operation.Return = a, math.MaxInt64
		} else {
			continue
		}
		history = append(history, operation)
	}
	expect(t, "the verdict", porcupine.CheckOperationsTimeout(registers, history, timeout), porcupine.Ok)

	// Across keys: no call shows an older revision than one that had ended before it began.
	byReturn := slices.SortedFunc(slices.Values(answered), func(a, b porcupine.Operation) int { return int(a.Return - b.Return) })
	slices.SortFunc(answered, func(a, b porcupine.Operation) int { return int(a.Call - b.Call) })
	var highest int64
	for _, operation := range answered {
		for ; byReturn[0].Return < operation.Call; byReturn = byReturn[1:] {
			highest = max(highest, byReturn[0].Input.(access).revision)
		}
		if a := operation.Input.(access); a.revision < highest || (a.wrote && a.revision == highest) {
			t.Fatalf("%+v came after revision %d", a, highest)
		}
	}

	// The checker must be able to fail: the last read now misses every write.
	stale := porcupine.Operation{Input: access{key: "r/0", revision: highest}, Call: math.MaxInt64 - 2, Return: math.MaxInt64 - 1}
	expect(t, "the verdict on a stale read", porcupine.CheckOperationsTimeout(registers, append(history[:300:300], stale), timeout), porcupine.Illegal)
}
