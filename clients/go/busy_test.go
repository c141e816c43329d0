package tidelock

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestADerivedContextEndsThoughNoMutexIsFree(t *testing.T) {
	c := connect(t, patient(t))
	lease := c.newLease(Handle{}, time.Second, Now().Add(time.Second), false)
	derived, cancel := context.WithCancel(lease.Context())
	defer cancel()
	for _, mu := range []*sync.Mutex{&c.session.mu, &lease.mu, &c.sentry.mu} {
		mu.Lock() // As by a goroutine that was preempted.
		defer mu.Unlock()
	}
	eventually(t, func() bool { return derived.Err() != nil })
	equal(t, Now() >= lease.doubtAt(), true)
}

func TestAnAlarmEndsNeitherARenewedSpellNorALaterOne(t *testing.T) {
	c := connect(t, patient(t))
	lease := c.newLease(Handle{}, time.Hour, Now().Add(time.Hour), false)
	first, firstDoubt := lease.Context(), lease.doubtAt()
	lease.extend(lease.SafeUntil().Add(time.Minute), Now())
	c.sentry.cancelUpTo(firstDoubt, causeInDoubt)
	failsAs(t, first.Err(), nil)

	c.sentry.cancelUpTo(lease.doubtAt(), causeInDoubt) // As if it had read this just before a renewal.
	second := lease.Context()
	c.sentry.check()
	equal(t, []any{first.Err(), second.Err()}, []any{context.Canceled, nil})
}

func TestEachOfManyDerivedContextsEndsAtItsOwnDoubt(t *testing.T) {
	c, now := connect(t, patient(t)), Now()
	var leases []*Lease
	var derived []context.Context
	for i := 0; i < 3*spellsInBlock; i++ {
		lease := c.newLease(Handle{}, time.Second, now.Add(time.Second+time.Duration(i%7)*100*time.Millisecond), false)
		if i%3 == 0 {
			lease.extend(now.Add(time.Hour), now)
		}
		work, cancel := context.WithCancel(lease.Context())
		defer cancel()
		leases, derived = append(leases, lease), append(derived, work)
	}
	eventually(t, func() (allEnded bool) {
		allEnded = true
		for i, work := range derived {
			ended := work.Err() != nil
			equal(t, ended && Now() < leases[i].doubtAt(), false)
			allEnded = allEnded && ended == (i%3 != 0)
		}
		return allEnded
	})
}

// crowd computes in 300 goroutines on one core, until the end or until one step returns false.
func crowd(end Instant, step func() bool) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var all sync.WaitGroup
	var over atomic.Bool
	for i := 0; i < 300; i++ {
		all.Add(1)
		go func() {
			defer all.Done()
			for !over.Load() && Now() < end && step() {
				for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
				}
			}
			over.Store(true)
		}()
	}
	all.Wait()
}

// A derived context may end late here. A fence is the remedy for that.
func TestManyLeasesOwnContextsEndAtTheirDoubtBesideACrowd(t *testing.T) {
	c, until := connect(t, patient(t)), Now().Add(time.Second)
	var contexts []context.Context
	for i := 0; i < 16; i++ {
		contexts = append(contexts, c.newLease(Handle{}, time.Second, until, false).Context())
	}
	var late atomic.Bool
	crowd(never, func() bool {
		if Now() < until.Add(-time.Second/4) {
			return true
		}
		for _, own := range contexts {
			select {
			case <-own.Done():
			default:
				late.Store(true)
			}
		}
		return false
	})
	equal(t, late.Load(), false)
}

func TestALeaseStaysSafeBesideACrowdThatAsksAboutIt(t *testing.T) {
	for name, isSafe := range map[string]func(*Lease) bool{
		"safe":    (*Lease).Safe,
		"context": func(lease *Lease) bool { return lease.Context().Err() == nil },
	} {
		lease := must(connect(t, patient(t)).TryAcquire(ctx, t.Name()+name, Options{TTL: 3 * time.Second}))
		var lapsed atomic.Bool
		crowd(Now().Add(5*time.Second), func() bool {
			if !isSafe(lease) {
				lapsed.Store(true)
			}
			return !lapsed.Load()
		})
		equal(t, []any{name, lapsed.Load()}, []any{name, false})
	}
}

func lapsesBesideACrowd(t *testing.T, step func()) bool {
	lease := must(connect(t, patient(t)).TryAcquire(ctx, t.Name(), Options{TTL: 3 * time.Second}))
	var lapsed atomic.Bool
	// Most runs end within 5 s. The rest is for the few in which the first renewals get through.
	crowd(Now().Add(2*time.Minute), func() bool {
		if step(); lease.SafeUntil() <= Now() {
			lapsed.Store(true)
		}
		return !lapsed.Load()
	})
	return lapsed.Load()
}

// A known issue, expected to fail: see journal/bugs/busy-go.md.
func TestALeaseStaysSafeBesideACrowdThatAsksAboutAnother(t *testing.T) {
	other := must(connect(t, patient(t)).TryAcquire(ctx, t.Name()+"other", Options{TTL: 10 * time.Minute}))
	if !lapsesBesideACrowd(t, func() { other.Safe() }) {
		t.Fatal("this known issue is gone: expect the lease to stay safe from now on")
	}
	t.Skip("failed as expected: the renewals starved")
}

// A known issue, expected to fail: see journal/bugs/busy-go.md.
func TestALeaseStaysSafeBesideACrowdThatNeverAsks(t *testing.T) {
	if !lapsesBesideACrowd(t, func() {}) {
		t.Fatal("this known issue is gone: expect the lease to stay safe from now on")
	}
	t.Skip("failed as expected: the renewals starved")
}
