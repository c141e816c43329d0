package tidelock

import (
	"sync/atomic"
	"time"
)

// alarms end one spell between its doubt and its SafeUntil, in case the lease's own goroutine is in
// a long run queue. Go has no priorities, but runs a timer's goroutine next, unless a later timer
// displaces it. So there are several, and none depends on another.
type alarms struct {
	lease   *Lease
	doubt   func(cause error)
	doubtAt atomic.Int64
	timers  [8]*time.Timer // Guarded by the lease's mutex.
}

func (a *alarms) set(doubtAt Instant) {
	a.doubtAt.Store(int64(doubtAt))
	untilDoubt := doubtAt.Sub(Now())
	for i, timer := range a.timers {
		wait := untilDoubt + time.Duration(i+1)*(a.lease.ttl/40)
		if timer == nil {
			a.timers[i] = time.AfterFunc(wait, a.ring)
		} else {
			timer.Reset(wait)
		}
	}
}

// ring cancels before it takes the mutex, whose holder may be in the run queue too.
func (a *alarms) ring() {
	if Now() < Instant(a.doubtAt.Load()) {
		return
	}
	a.doubt(causeInDoubt)
	a.lease.mu.Lock()
	defer a.lease.mu.Unlock()
	a.lease.keepSpell() // A renewal may have come just in time, and found the spell alive.
}

func (a *alarms) stop() {
	for _, timer := range a.timers {
		timer.Stop()
	}
}
