package tidelock

import (
	"math"
	"runtime"
	"time"
)

// An Instant is CLOCK_MONOTONIC_RAW plus the time that the machine has spent suspended, in
// nanoseconds. Unlike the clock behind time.Now it is not slewed by NTP, and it runs on through a
// suspension, as leases do. On systems other than Linux it is Go's own monotonic clock.
type Instant int64

// Zero is a time like any other: in a time namespace the clock can be below it. These two are far
// enough from the limits that a difference from any real time does not overflow.
const (
	never   = Instant(math.MaxInt64 / 2)
	longAgo = -never
)

// errNoSafeClock refuses a call that would make a lease locally valid.
func errNoSafeClock() error {
	return &Error{Code: ErrUnsupported, Message: "nothing was done: this client cannot hold a lease on " + runtime.GOOS +
		", where it knows of no clock that counts a suspension and is never slewed; hold leases on Linux"}
}

// Add returns the instant that is d later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns how much later i is than earlier.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

func least[T ~int | ~int64](a, b T) T {
	if a < b {
		return a
	}
	return b
}

func most[T ~int | ~int64 | ~uint64](a, b T) T {
	if a > b {
		return a
	}
	return b
}

// nudge leaves a signal in a channel that has room for one.
func nudge(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// nap returns after d or at a signal, and is false if done closed first.
func nap(d time.Duration, signal, done <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-signal:
	case <-done:
		return false
	}
	return true
}
