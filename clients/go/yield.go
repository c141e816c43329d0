package tidelock

import (
	"runtime"
	"time"
)

const (
	shortTurn = 100 * time.Microsecond
	// Whoever asks less often may have slept, as a watchdog does, and must not be sent behind a crowd.
	longestStep = 2 * time.Millisecond
)

// yieldToRenewal shortens the turns of goroutines that compute and keep asking about a lease whose renewal
// is late. Go has no priorities, so the client's goroutines wait 10 to 20 ms for each that is runnable,
// and only those can let them run sooner.
func (l *Lease) yieldToRenewal() {
	if l.upkeep == nil {
		return
	}
	now := Now()
	if l.SafeUntil().Sub(now) > l.ttl*5/8 || !l.isHeld(now) {
		return
	}
	if since := now.Sub(Instant(l.askedAt.Load())); since.Abs() >= shortTurn {
		l.askedAt.Store(int64(now))
		if since.Abs() <= longestStep {
			runtime.Gosched()
		}
	}
}
