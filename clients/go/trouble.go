package tidelock

import (
	"sync/atomic"
	"time"
)

// Trouble says why a lease fell into doubt. It is empty if it never has.
type Trouble string

const (
	TroubleRevoked    Trouble = "revoked"
	TroublePreempted  Trouble = "preempted"
	TroubleCutOff     Trouble = "cut_off"     // Its renewals had no answer in time: the network or the service failed.
	TroublePaused     Trouble = "paused"      // This process did not run for a quarter of the TTL, or its machine slept.
	TroubleDenied     Trouble = "denied"      // Its renewals were refused, since the key or its right has ended.
	TroubleNotRenewed Trouble = "not_renewed" // The program did not renew it, or closed its client.
	TroubleTakenOver  Trouble = "taken_over"  // Somebody adopted or released it with its handle.
)

const preemptedMessage = "it was preempted"

// Trouble says why the lease is not Held. If it is held again, or was given up, this is why it last
// fell into doubt.
func (l *Lease) Trouble() Trouble {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.review(Now())
	return l.trouble
}

// whyUnrenewed is for a lease whose doubt has fallen due.
func (l *Lease) whyUnrenewed(now Instant) Trouble {
	switch {
	case l.denied:
		return TroubleDenied
	case l.client.session.stalls.total(now)-l.stalledWhenRenewed >= l.ttl/4:
		return TroublePaused
	case l.upkeep != nil || l.askedInTime.Load():
		return TroubleCutOff
	}
	return TroubleNotRenewed
}

// stalls adds up how late a loop has been, which tells a paused holder from one that is cut off.
type stalls struct {
	sum atomic.Int64 // A Duration.
	due atomic.Int64 // An Instant, or zero if the loop has nothing to do.
}

const usualDelay = 10 * time.Millisecond

// noteRun says that the loop has run at now, and means to run again at next.
func (s *stalls) noteRun(now, next Instant) {
	s.sum.Store(int64(s.total(now)))
	if next == never {
		s.due.Store(0)
	} else {
		s.due.Store(int64(most(now, next)))
	}
}

// total includes a stall that is not over, since another goroutine may be the first to wake.
func (s *stalls) total(now Instant) time.Duration {
	due := Instant(s.due.Load())
	sum := time.Duration(s.sum.Load())
	if due != 0 && now.Sub(due) > usualDelay {
		sum += now.Sub(due)
	}
	return sum
}
