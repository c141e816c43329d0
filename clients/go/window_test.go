package tidelock

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// arrive sends a request to the window, and returns when it is out or waiting.
func arrive(t *testing.T, ctx context.Context, w *window, urgent bool) func() (leave func(), _ error) {
	total := func() int { n := census(w); return n[0] + n[1] + n[2] }
	before := total()
	entered := later(func() (func(), error) { return w.enter(ctx, urgent), nil })
	eventually(t, func() bool { return total() > before })
	return entered
}

// census counts the places that are taken, and the urgent and the ordinary requests that wait.
func census(w *window) [3]int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return [3]int{w.taken, w.urgent.Len(), w.ordinary.Len()}
}

func TestHalfOfTheWindowIsKeptForUrgentRequestsWhichGoFirst(t *testing.T) {
	w := &window{}
	var leave func()
	for i := 0; i < 128; i++ {
		leave = w.enter(ctx, false)
	}
	impatient, cancel := context.WithCancel(ctx)
	ordinary := arrive(t, impatient, w, false)
	for i := 0; i < 128; i++ {
		w.enter(ctx, true)
	}
	urgent := arrive(t, ctx, w, true)
	equal(t, census(w), [3]int{256, 1, 1})

	leave()
	must(urgent())
	cancel()
	equal(t, must(ordinary()) == nil, true)
	equal(t, census(w), [3]int{256, 0, 0})
}

func TestAFullBacklogRefusesAtOnceButOnlyItsOwnKind(t *testing.T) {
	w := &window{}
	w.hold(maxOrdinaryInFlight)
	for i := 0; i < maxQueued-1; i++ { // The race detector allows too few goroutines.
		w.ordinary.PushBack(make(chan struct{}))
	}
	arrive(t, ctx, w, false)
	equal(t, w.enter(ctx, false) == nil, true)
	equal(t, w.enter(ctx, true) == nil, false)
}

func TestWaitingRenewalsShareARequestThatOvertakesTheBacklog(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), long))
	w := &c.session.window
	var leave func()
	for i := 0; i < maxInFlight; i++ {
		leave = w.enter(ctx, true)
	}
	arrive(t, ctx, w, false)
	impatient, cancel := context.WithCancel(ctx)
	renew := func(ctx context.Context) func() (Instant, error) {
		return later(func() (Instant, error) { return c.Renew(ctx, lease.handle, 0) })
	}
	abandoned := renew(impatient)
	eventually(t, func() bool { return census(w)[1] == 1 })
	first, second := renew(ctx), renew(ctx)
	time.Sleep(time.Second)
	cancel()
	failsAs(t, errOf(abandoned()), ErrNotExecuted)
	time.Sleep(time.Second)

	asked := Now()
	leave()
	until := must(first())
	equal(t, must(second()), until)
	equal(t, until >= believeUntil(asked, long.TTL), true)
}

// A fakeFrontend takes the place of the network, and says only what a test tells it to.
type fakeFrontend struct {
	client *Client
	calls  chan call // The first copy of each.
}

func fakeFrontendFor(c *Client) *fakeFrontend {
	f := &fakeFrontend{c, make(chan call, 1000)}
	var newest uint64
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	c.session.dispatcher.send = func(_ netip.AddrPort, messages []byte) {
		for _, message := range decodeEach[toFrontend](messages)[1:] {
			if sent := message.(call); sent.ID > newest {
				newest = sent.ID
				f.calls <- sent
			}
		}
	}
	return f
}

func (f *fakeFrontend) reply(messages ...toClient) {
	c := f.client.session.connection
	c.mu.Lock()
	defer c.mu.Unlock()
	datagram := encode[toClient](advice{Echo: microsIn(Now().Sub(c.dispatcher.origin)), Wait: 10_000})
	for _, message := range messages {
		datagram = append(datagram, encode(message)...)
	}
	c.dispatcher.receive(datagram, Now())
	nudge(c.wake)
}

func (f *fakeFrontend) answer(to call, r result) {
	var proof certificate
	for replica := 0; replica < f.client.session.config.Replicas; replica++ {
		proof.Votes = append(proof.Votes, vote{Replica: uint8(replica)})
	}
	f.reply(proof, answer{to.ID, string(encode(r))})
}

func TestAWriteThatFoundNoRoomIsSentAgainOnlyAsTheOldest(t *testing.T) {
	c := connect(t, patient(t))
	frontend := fakeFrontendFor(c)
	revokeIt := func() (Revocation, error) { return c.Revoke(ctx, "a", 0) }
	first := later(revokeIt)
	frontend.answer(<-frontend.calls, registered{7, time.Hour})
	older := <-frontend.calls
	second := later(revokeIt)
	frontend.answer(<-frontend.calls, failed{Reason: failedTooManyInFlight})
	time.Sleep(100 * time.Millisecond)
	equal(t, len(frontend.calls), 0)

	frontend.answer(older, Revocation{})
	again := <-frontend.calls
	equal(t, decodeEach[request]([]byte(again.Body)), []request{write{7, 2, 1, revoke{Name: "a"}}})
	frontend.answer(again, Revocation{})
	must(first())
	must(second())
}

func TestWritesThatOvertakeAStuckOneLeaveNumbersForARelease(t *testing.T) {
	c := connect(t, patient(t))
	frontend := fakeFrontendFor(c)
	revokeIt := func() (Revocation, error) { return c.Revoke(ctx, "a", 0) }
	later(revokeIt)
	frontend.answer(<-frontend.calls, registered{7, time.Hour})
	stuck := <-frontend.calls
	for i := 1; i < maxOrdinaryInFlight; i++ {
		done := later(revokeIt)
		frontend.answer(<-frontend.calls, Revocation{})
		must(done())
	}
	later(revokeIt)
	eventually(t, func() bool { return census(&c.session.window)[2] == 1 })
	c.session.release(Handle{})
	urgent := <-frontend.calls
	equal(t, decodeEach[request]([]byte(urgent.Body)), []request{write{7, 129, 0, release{}}})

	frontend.answer(urgent, released{})
	frontend.answer(stuck, Revocation{})
	frontend.answer(<-frontend.calls, Revocation{})
	eventually(t, func() bool { return census(&c.session.window) == [3]int{} })
}

func TestATimeoutNamesTheReasonForWhichTheCallWasDeferred(t *testing.T) {
	for reason, cause := range map[deferralReason]string{deferredInProgress: "no answer in time",
		deferredOverloaded: "overloaded", deferredOverRate: "over its rate"} {
		c := connect(t, patient(t))
		frontend := fakeFrontendFor(c)
		later(func() (NameInfo, error) { return c.Get(ctx, "a") })
		frontend.reply(deferral{Call: (<-frontend.calls).ID, Reason: reason})
		impatient, cancel := context.WithTimeout(ctx, time.Millisecond)
		if err := errOf(c.Get(impatient, "a")); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
		cancel()
	}
}
