package tidelock

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	shortTurn = 100 * time.Microsecond
	// Whoever asks less often may have slept, as a watchdog does, and must not be sent behind a crowd.
	longestStep = 2 * time.Millisecond
)

// lateRenewals covers all clients, since they share the process's run queues.
var lateRenewals = newLateness()

// A lateness knows when the first automatic renewal becomes late. Those who ask take no mutex.
type lateness struct {
	first   atomic.Int64 // An Instant.
	askedAt atomic.Int64 // An Instant.

	mu  sync.Mutex // Taken last.
	all schedule   // These timers never ring.
}

func newLateness() *lateness {
	l := &lateness{}
	l.first.Store(int64(never))
	return l
}

// set with never forgets the renewal.
func (l *lateness) set(renewal *timer, lateAt Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all.set(renewal, lateAt)
	l.first.Store(int64(l.all.first()))
}

// yield shortens the turns of goroutines that compute and keep asking about any lease while a renewal
// is late. Go has no priorities, so the client's goroutines wait 10 to 20 ms for each that is runnable,
// and only those can let them run sooner. It returns the time after that.
func (l *lateness) yield() Instant {
	now := Now()
	if now < Instant(l.first.Load()) {
		return now
	}
	if since := now.Sub(Instant(l.askedAt.Load())); since.Abs() >= shortTurn {
		l.askedAt.Store(int64(now))
		if since.Abs() <= longestStep {
			runtime.Gosched()
			return Now()
		}
	}
	return now
}
