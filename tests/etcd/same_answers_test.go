package etcd

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	epb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"
)

var (
	rangeKeys  = method{"/etcdserverpb.KV/Range", "/v3/kv/range", &pb.RangeResponse{}}
	put        = method{"/etcdserverpb.KV/Put", "/v3/kv/put", &pb.PutResponse{}}
	deleteKeys = method{"/etcdserverpb.KV/DeleteRange", "/v3/kv/deleterange", &pb.DeleteRangeResponse{}}
	txn        = method{"/etcdserverpb.KV/Txn", "/v3/kv/txn", &pb.TxnResponse{}}
	compact    = method{"/etcdserverpb.KV/Compact", "/v3/kv/compaction", &pb.CompactionResponse{}}
	grant      = method{"/etcdserverpb.Lease/LeaseGrant", "/v3/lease/grant", &pb.LeaseGrantResponse{}}
	revoke     = method{"/etcdserverpb.Lease/LeaseRevoke", "/v3/lease/revoke", &pb.LeaseRevokeResponse{}}
	timeToLive = method{"/etcdserverpb.Lease/LeaseTimeToLive", "/v3/lease/timetolive", &pb.LeaseTimeToLiveResponse{}}
	listLeases = method{"/etcdserverpb.Lease/LeaseLeases", "/v3/lease/leases", &pb.LeaseLeasesResponse{}}
	keepAlive  = method{json: "/v3/lease/keepalive"}
	lock       = method{"/v3lockpb.Lock/Lock", "/v3/lock/lock", &lpb.LockResponse{}}
	unlock     = method{"/v3lockpb.Lock/Unlock", "/v3/lock/unlock", &lpb.UnlockResponse{}}
	campaign   = method{"/v3electionpb.Election/Campaign", "/v3/election/campaign", &epb.CampaignResponse{}}
	proclaim   = method{"/v3electionpb.Election/Proclaim", "/v3/election/proclaim", &epb.ProclaimResponse{}}
	leader     = method{"/v3electionpb.Election/Leader", "/v3/election/leader", &epb.LeaderResponse{}}
	resign     = method{"/v3electionpb.Election/Resign", "/v3/election/resign", &epb.ResignResponse{}}
	logIn      = method{"/etcdserverpb.Auth/Authenticate", "/v3/auth/authenticate", &pb.AuthenticateResponse{}}
)

// Beyond twelve keys, etcd sorts ties in no fixed order.
var keys = []string{"\x00", "a", "a/", "a/1", "a/2", "a0", "b", "b\x00", "c", "\xff", "\xff\xff"}
var leases = []int64{1, 2, -3, 1 << 62}

// It avoids the few requests for which docs/etcd.md lists another answer.
type generator struct {
	*rand.Rand
	*twins
}

func pick[T any](g generator, choices ...T) T { return choices[g.IntN(len(choices))] }
func (g generator) oneIn(n int) bool          { return g.IntN(n) == 0 }

func (g generator) key() []byte {
	if g.oneIn(150) {
		return nil
	}
	return []byte(pick(g, keys...))
}

func (g generator) end() []byte {
	if g.oneIn(2) {
		return nil
	}
	return []byte(pick(g, keys...))
}

func (g generator) value() []byte {
	if g.oneIn(25) {
		return []byte(strings.Repeat("large", g.IntN(3000)))
	}
	return []byte(pick(g, "", "x", "y", "\x00\xfe"))
}

func (g generator) revision() int64 {
	return max(0, g.newest()+2-g.Int64N(pick[int64](g, 5, 20, 200)))
}

func (g generator) rarely(value int64) int64 {
	if g.oneIn(6) {
		return value
	}
	return 0
}

func (g generator) rangeRequest() *pb.RangeRequest {
	r := &pb.RangeRequest{Key: g.key(), RangeEnd: g.end(), Limit: pick[int64](g, 0, 0, -1, 1, 2, 5),
		Revision: g.rarely(g.revision()), KeysOnly: g.oneIn(6), CountOnly: g.oneIn(10),
		SortOrder: pb.RangeRequest_SortOrder(g.IntN(3)), SortTarget: pb.RangeRequest_SortTarget(g.IntN(5)),
		MinModRevision: g.rarely(g.revision()), MaxModRevision: g.rarely(g.revision()),
		MinCreateRevision: g.rarely(g.revision()), MaxCreateRevision: g.rarely(g.revision())}
	if r.SortOrder == pb.RangeRequest_NONE && r.SortTarget != pb.RangeRequest_KEY {
		r.Limit = 0
	}
	if r.KeysOnly { // For other targets, etcd 3.7 leaves out the leases too, as its earlier releases do not.
		r.SortTarget, r.SortOrder = pb.RangeRequest_VALUE, pb.RangeRequest_ASCEND
	}
	if g.oneIn(200) {
		r.SortOrder = 7
	}
	return r
}

func (g generator) putRequest(withLease bool) *pb.PutRequest {
	r := &pb.PutRequest{Key: g.key(), Value: g.value(), PrevKv: g.oneIn(2)}
	if withLease {
		r.Lease = pick(g, leases...)
	} else {
		r.IgnoreLease, r.IgnoreValue = g.oneIn(8), g.oneIn(8)
	}
	return r
}

func (g generator) deleteRequest() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.key(), RangeEnd: pick(g, nil, g.end()), PrevKv: g.oneIn(2)}
}

func (g generator) comparison() *pb.Compare {
	c := &pb.Compare{Key: g.key(), RangeEnd: pick(g, nil, g.end()),
		Result: pb.Compare_CompareResult(g.IntN(4)), Target: pb.Compare_CompareTarget(g.IntN(5))}
	switch revision := pick(g, 0, g.revision()); c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(3)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: revision}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: revision}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: pick(g, 0, pick(g, leases...))}
	}
	return c
}

// A transaction with leases has no other way to fail as it runs, since either error would be right.
func (g generator) txnRequest(depth int, withLeases bool) *pb.TxnRequest {
	r := &pb.TxnRequest{}
	for range g.IntN(3) {
		r.Compare = append(r.Compare, g.comparison())
	}
	for _, ops := range []*[]*pb.RequestOp{&r.Success, &r.Failure} {
		for range g.IntN(4) {
			op := &pb.RequestOp{}
			switch kind := g.IntN(10); {
			case kind < 4:
				get := g.rangeRequest()
				if withLeases {
					get.Revision = 0
				}
				op.Request = &pb.RequestOp_RequestRange{RequestRange: get}
			case kind < 8:
				op.Request = &pb.RequestOp_RequestPut{RequestPut: g.putRequest(withLeases)}
			case kind == 8 && depth < 2:
				op.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txnRequest(depth+1, withLeases)}
			case depth == 0: // etcd overlooks a put's conflict with a nested or an endless delete.
				erase := g.deleteRequest()
				if string(erase.RangeEnd) <= string(erase.Key) {
					erase.RangeEnd = nil
				}
				op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: erase}
			default:
				continue
			}
			*ops = append(*ops, op)
		}
	}
	return r
}

func blurLeases(answer object) {
	if ttl, ok := answer["TTL"].(string); ok && len(ttl) == 4 {
		answer["TTL"] = "nearly an hour"
	}
	for _, name := range []string{"keys", "leases"} {
		list, _ := answer[name].([]any)
		slices.SortFunc(list, func(a, b any) int { return strings.Compare(text(a), text(b)) })
	}
}

func (g generator) step() object {
	asJSON, lease := g.oneIn(4), pick(g, leases...)
	switch kind := g.IntN(40); {
	case kind < 8:
		return g.call(rangeKeys, g.rangeRequest(), asJSON)
	case kind < 18:
		return g.call(put, g.putRequest(g.oneIn(3)), asJSON)
	case kind < 20:
		return g.call(deleteKeys, g.deleteRequest(), asJSON)
	case kind < 34:
		return g.call(txn, g.txnRequest(0, g.oneIn(4)), asJSON)
	case kind < 36:
		return g.call(grant, &pb.LeaseGrantRequest{ID: lease, TTL: 3600}, asJSON)
	case kind < 37:
		return g.call(revoke, &pb.LeaseRevokeRequest{ID: pick(g, lease, lease, 0)}, asJSON)
	case kind < 38:
		return g.call(timeToLive, &pb.LeaseTimeToLiveRequest{ID: pick(g, lease, lease, 0), Keys: true}, asJSON, blurLeases)
	case kind < 39:
		return g.call(keepAlive, &pb.LeaseKeepAliveRequest{ID: pick(g, lease, lease, 0)}, true)
	}
	return g.call(listLeases, &pb.LeaseLeasesRequest{}, asJSON, blurLeases)
}

type watchStream struct {
	stream    pb.Watch_WatchClient
	received  chan *pb.WatchResponse
	compacted map[int64]bool
	unread    object // News that awaitRevision has taken.
}

func (s server) watch(ctx context.Context) watchStream {
	w := watchStream{must(pb.NewWatchClient(s.connection).Watch(ctx)), make(chan *pb.WatchResponse, 1<<14), map[int64]bool{}, object{}}
	go func() {
		defer close(w.received)
		for response, err := w.stream.Recv(); err == nil; response, err = w.stream.Recv() {
			w.received <- response
		}
	}()
	return w
}

// All that it has been told, once it has seen `revision`. The servers may batch events differently.
func (w watchStream) newsThrough(revision int64) object {
	news := maps.Clone(w.unread)
	clear(w.unread)
	for end := time.Now().Add(timeout); time.Now().Before(end); {
		select {
		case response := <-w.received:
			if response.WatchId == -1 && !response.Created {
				if response.Header.Revision >= revision {
					return news
				}
				continue
			}
			if w.compacted[response.WatchId] {
				continue
			}
			if response.CompactRevision > 0 { // Until its client cancels it, etcd reports no progress.
				w.compacted[response.WatchId] = true
				check(w.stream.Send(cancellation(response.WatchId)))
			}
			id, said := fmt.Sprint(response.WatchId), objectOf(response)
			delete(said, "header")
			items, hasEvents := said["events"].([]any)
			if !hasEvents {
				items = []any{said}
			}
			earlier, _ := news[id].([]any)
			news[id] = append(earlier, items...)
		case <-time.After(10 * time.Millisecond):
			check(w.stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		}
	}
	panic(fmt.Sprint("a stream never reached revision ", revision))
}

func (w watchStream) awaitRevision(revision int64) { maps.Copy(w.unread, w.newsThrough(revision)) }

type twinWatches struct {
	*twins
	front, etcd watchStream
}

func (w *twins) watch(ctx context.Context) twinWatches {
	both := twinWatches{w, w.nextFront().watch(ctx), w.etcd.watch(ctx)}
	both.send(creation(&pb.WatchCreateRequest{Key: []byte("idle")})) // With no watch, etcd reports no progress.
	return both
}

func creation(request *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

func cancellation(id int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
}

// Compares all that they have been told by the time of these requests. Returns the number of events.
func (w twinWatches) send(requests ...*pb.WatchRequest) (count int) {
	w.t.Helper()
	for _, request := range requests {
		check(w.front.stream.Send(w.forFront(request).(*pb.WatchRequest)))
		check(w.etcd.stream.Send(request))
	}
	// An answer to this shows that those requests have been served.
	refused := creation(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")})
	gather := func(stream watchStream, revision int64) object {
		check(stream.stream.Send(refused))
		all := object{}
		for done := false; !done; {
			for id, items := range stream.newsThrough(revision) {
				earlier, _ := all[id].([]any)
				all[id] = append(earlier, items.([]any)...)
			}
			done = strings.Count(text(all["-1"]), "range is empty") > len(slices.DeleteFunc(slices.Clone(requests), hasKeys))
		}
		for id, items := range stream.newsThrough(revision) {
			earlier, _ := all[id].([]any)
			all[id] = append(earlier, items.([]any)...)
		}
		return all
	}
	wanted := gather(w.etcd, w.newest())
	w.compare(fmt.Sprint("watches ", requests), gather(w.front, w.toFront(w.newest())), wanted)
	return strings.Count(text(wanted), `"kv"`)
}

func hasKeys(request *pb.WatchRequest) bool {
	r := request.GetCreateRequest()
	end := string(r.GetRangeEnd())
	return end == "" || end == "\x00" || r.StartRevision < 0 || end > max(string(r.Key), "\x00")
}

func (g generator) watchRequests() (requests []*pb.WatchRequest) {
	for range 6 {
		create := &pb.WatchCreateRequest{Key: g.key(), RangeEnd: g.end(), PrevKv: g.oneIn(2),
			StartRevision: pick(g, 0, min(g.revision(), g.newest()), g.rarely(-1))}
		if g.oneIn(3) {
			create.Filters = append(create.Filters, pb.WatchCreateRequest_FilterType(g.IntN(2)))
		}
		requests = append(requests, creation(create))
	}
	return requests
}

func TestSeededRequestsGetEtcdsAnswersAndEvents(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(seed(t), 0)), startTwins(t)}
	g.call(rangeKeys, &pb.RangeRequest{Key: []byte("a")}, false)
	streams := []twinWatches{g.watch(g.ctx), g.watch(g.ctx), g.watch(g.ctx)}
	events, errors := 0, map[any]bool{}
	for round := range 12 {
		for range 200 {
			errors[g.step()["message"]] = true
		}
		for _, stream := range streams {
			events += stream.send()
		}
		errors[g.call(compact, &pb.CompactionRequest{Revision: max(2, g.revision())}, g.oneIn(2))["message"]] = true
		stream := streams[round%len(streams)]
		events += stream.send(g.watchRequests()...)
		stream.send(cancellation(99))
	}
	t.Logf("%d revisions, %d events, and the errors %v", g.newest(), events, errors)
	if g.newest() < 400 || events < 500 || len(errors) < 9 {
		t.Fatal("the requests covered too little")
	}
}

// In each round one front misses some requests and a compaction. It is then asked about them at once.
func TestSeededRequestsGetEtcdsAnswersThroughFaults(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(seed(t), 1)), startTwins(t)}
	g.call(rangeKeys, &pb.RangeRequest{Key: []byte("a")}, false)
	streams := make([]twinWatches, len(g.fronts))
	watchAt := func(front int) {
		g.turnTo(front)
		streams[front] = g.watch(g.ctx)
		streams[front].send(creation(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true}))
	}
	for front := range streams {
		watchAt(front)
	}
	events, refusals := 0, 0
	for round := range 18 {
		victim, restarts := g.IntN(len(g.fronts)), round%3 == 2
		var heal func()
		if restarts {
			g.processes[victim].end(pick(g, syscall.SIGKILL, syscall.SIGTERM))
		} else {
			heal = []func(*testing.T) func(){g.processes[victim].pause, g.processes[victim].cutOff}[round%3](t)
		}
		g.avoided = victim
		before := g.newest()
		for range 60 {
			g.step()
		}
		// etcd cancels a watch that it has not yet served when it compacts.
		for _, stream := range streams {
			stream.etcd.awaitRevision(g.newest())
		}
		g.call(compact, &pb.CompactionRequest{Revision: max(2, g.newest()-g.Int64N(12))}, g.oneIn(2))
		g.avoided = -1

		if restarts {
			g.processes[victim] = g.cluster.startFront()
			g.fronts[victim] = dial(t, g.processes[victim].url)
			watchAt(victim)
		} else {
			soon(heal)
		}
		old := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), Revision: max(2, before)}}}
		asks := []func(){
			func() {
				if g.call(txn, nested(putOfA, old).GetRequestTxn(), g.oneIn(2))["message"] != nil {
					refusals++
				}
			},
			func() { events += streams[victim].send(g.watchRequests()...) },
			func() { g.step() },
		}
		for i := range asks {
			g.turnTo(victim)
			asks[(round/3+i)%len(asks)]()
		}
		for _, stream := range streams {
			events += stream.send()
		}
	}
	t.Logf("%d revisions, %d events, and %d reads below a compaction", g.newest(), events, refusals)
	if g.newest() < 200 || events < 500 || refusals < 9 {
		t.Fatal("the requests covered too little")
	}
}

func TestAWatchTakesAnIdAndCanBeCancelled(t *testing.T) {
	w := startTwins(t)
	w.call(rangeKeys, &pb.RangeRequest{Key: []byte("a")}, false)
	stream := w.watch(w.ctx)
	all := func(id, start int64) *pb.WatchRequest {
		return creation(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, WatchId: id, StartRevision: start})
	}
	stream.send(all(1, 1), all(1, 0), all(0, 0), all(-7, 0)) // The first begins at a new space's revision.
	w.call(put, &pb.PutRequest{Key: []byte("a")}, false)
	expect(t, "events", stream.send(), 3)
	stream.send(cancellation(2))
	w.call(deleteKeys, &pb.DeleteRangeRequest{Key: []byte("a")}, false)
	expect(t, "events", stream.send(), 2)
}

func TestAJSONWatchOutlivesItsRequests(t *testing.T) {
	w := startTwins(t)
	w.call(rangeKeys, &pb.RangeRequest{Key: []byte("a")}, false)
	open := func(s server) func() any {
		response := must(http.Post(s.url+"/v3/watch", "", strings.NewReader(`{"create_request": {"key": "YQ==", "prev_kv": true}}`)))
		t.Cleanup(func() { response.Body.Close() })
		scanner := lines(response.Body)
		return func() any {
			scanner.Scan()
			return parse(scanner.Bytes())
		}
	}
	front, etcd := open(w.nextFront()), open(w.etcd)
	w.compare("the creation", front(), etcd())
	w.call(put, &pb.PutRequest{Key: []byte("a"), Value: []byte("1")}, true)
	w.compare("a put", front(), etcd())
	w.call(deleteKeys, &pb.DeleteRangeRequest{Key: []byte("a")}, true)
	w.compare("a delete", front(), etcd())
}

func TestLocksElectionsAndRefusalsGetEtcdsAnswers(t *testing.T) {
	w := startTwins(t)
	everything := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	w.call(rangeKeys, everything, false)
	for i, asJSON := range []bool{false, true} {
		call := func(m method, request proto.Message) object {
			t.Helper()
			answer := w.call(m, request, asJSON)
			w.call(rangeKeys, everything, asJSON)
			return answer
		}
		name, lease := []byte("job"), int64(-26-i)
		key := fmt.Appendf(nil, "job/%x", lease)
		call(grant, &pb.LeaseGrantRequest{ID: lease, TTL: 600})
		call(grant, &pb.LeaseGrantRequest{ID: 7, TTL: 1 << 40})
		call(lock, &lpb.LockRequest{Name: name, Lease: lease})
		call(unlock, &lpb.UnlockRequest{Key: key})
		call(leader, &epb.LeaderRequest{Name: name})
		elected := &epb.LeaderKey{Name: name, Key: key, Lease: lease,
			Rev: headerRevision(call(campaign, &epb.CampaignRequest{Name: name, Lease: lease, Value: []byte("one")}))}
		call(proclaim, &epb.ProclaimRequest{Leader: elected, Value: []byte("two")})
		call(leader, &epb.LeaderRequest{Name: name})
		call(resign, &epb.ResignRequest{Leader: elected})
		call(proclaim, &epb.ProclaimRequest{Leader: elected, Value: []byte("three")})
		call(proclaim, &epb.ProclaimRequest{})
		call(resign, &epb.ResignRequest{Leader: elected})
		call(logIn, &pb.AuthenticateRequest{Name: "root", Password: "secret"})
		call(txn, &pb.TxnRequest{Success: []*pb.RequestOp{{}}})
		call(txn, &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: name}}, 129)})
		call(txn, &pb.TxnRequest{})
		call(put, &pb.PutRequest{Key: name, Lease: lease, IgnoreLease: true})
	}
	w.call(put, &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 1600<<10)}, false)
	w.call(grant, &pb.LeaseGrantRequest{ID: 7, TTL: -1}, false)
}
