package tidelock

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

func TestALeaseStaysSafeBesideACrowdThatAsksAboutOthers(t *testing.T) {
	short := must(connect(t, patient(t)).TryAcquire(ctx, t.Name(), Options{TTL: 3 * time.Second}))
	other := connect(t, patient(t))
	var others []*Lease
	for i := 0; i < 30; i++ {
		others = append(others, must(other.TryAcquire(ctx, fmt.Sprint(t.Name(), i), Options{TTL: time.Minute})))
	}
	var lapsed atomic.Bool
	var steps atomic.Int64
	crowd(Now().Add(5*time.Second), func() bool {
		if !others[steps.Add(1)%30].Safe() || short.SafeUntil() <= Now() {
			lapsed.Store(true)
		}
		return !lapsed.Load()
	})
	equal(t, lapsed.Load(), false)
}

func TestALeaseThatIsNoLongerRenewedMakesNobodyYield(t *testing.T) {
	c := connect(t, patient(t))
	released := must(c.TryAcquire(ctx, t.Name()+"released", Options{TTL: time.Minute}))
	left := must(c.TryAcquire(ctx, t.Name()+"left", Options{TTL: time.Minute}))
	counted := func() []bool {
		c.session.do(func() {}) // Runs the events that were posted.
		lateRenewals.mu.Lock()
		defer lateRenewals.mu.Unlock()
		equal(t, Instant(lateRenewals.first.Load()), lateRenewals.all.first())
		return []bool{released.upkeep.late.position != 0, left.upkeep.late.position != 0}
	}
	equal(t, counted(), []bool{true, true})
	failsAs(t, released.Release(ctx), nil)
	equal(t, counted(), []bool{false, true})
	c.Close()
	equal(t, counted(), []bool{false, false})
}
