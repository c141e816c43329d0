package tidelock

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"
)

// arrive sends a request to the window, and returns when it is out or waiting.
func arrive(t *testing.T, ctx context.Context, w *window, urgent bool) func() (leave func(), _ error) {
	total := func() int { n := census(w); return n[0] + n[1] + n[2] + n[3] }
	before := total()
	entered := later(func() (func(), error) { return w.enter(ctx, urgent), nil })
	eventually(t, func() bool { return total() > before })
	return entered
}

// census counts urgent requests that are out and that wait, and then the ordinary ones.
func census(w *window) [4]int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return [4]int{w.urgent.out, w.urgent.waiting.Len(), w.ordinary.out, w.ordinary.waiting.Len()}
}

func TestACongestedWindowIsSmallAndHalfOfItIsForUrgentRequests(t *testing.T) {
	const half = congestedWindow / 2
	congested := false
	w := &window{congested: func() bool { return congested }}
	for i := 0; i < 100; i++ {
		w.enter(ctx, false)
	}
	congested = true
	impatient, cancel := context.WithCancel(ctx)
	ordinary := arrive(t, impatient, w, false)
	var leave func()
	for i := 0; i < half; i++ {
		leave = w.enter(ctx, true)
	}
	urgent := arrive(t, ctx, w, true)
	equal(t, census(w), [4]int{half, 1, 100, 1})

	leave()
	must(urgent())
	cancel()
	equal(t, must(ordinary()) == nil, true)
	equal(t, census(w), [4]int{half, 0, 100, 0})
}

func TestWaitingRenewalsShareARequestThatOvertakesTheBacklog(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), long))
	w := &c.session.window
	var leave func()
	for i := 0; i < maxInFlight; i++ {
		leave = w.enter(ctx, false)
	}
	arrive(t, ctx, w, false) // It will keep the one free place for ever.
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

func TestWhileACallIsLongOverdueNewOnesShareDatagrams(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	network.loseRequests.Store(true)
	stick(t, c)
	time.Sleep(time.Second)
	before, since := network.requests.Load(), time.Now()
	for i := 0; i < 200; i++ {
		c.session.begin("", false)
		time.Sleep(time.Millisecond)
	}
	if sent := network.requests.Load() - before; sent > 4+int64(time.Since(since)/(25*time.Millisecond)) {
		t.Fatal(sent, "datagrams in", time.Since(since))
	}
}

func TestALostRenewalIsSentAgainWhileAnOlderCallIsStuck(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), long))
	stick(t, c)
	network.loseRequests.Store(true)
	time.AfterFunc(time.Second, func() { network.loseRequests.Store(false) })
	failsAs(t, lease.Renew(ctx, 0), nil)
}

func TestANewSequencerAnnouncesItself(t *testing.T) {
	c := connect(t, patient(t))
	must(c.Get(ctx, t.Name()))
	old := locked(&c.session.mu, &c.session.active)
	stick(t, c) // So no answer can show the way.
	must(exec.Command(os.Getenv("TIDELOCK_PROGRAM"), "failover").Output())
	eventually(t, func() bool { return locked(&c.session.mu, &c.session.active) != old })
}
