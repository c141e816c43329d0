package tidelock

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// An Instant is a reading of CLOCK_BOOTTIME, in nanoseconds. Unlike the clock behind time.Now it
// runs on while the machine is suspended, as leases do.
type Instant int64

const never = Instant(math.MaxInt64)

// Now reads the clock that beliefs rest on.
func Now() Instant {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err)
	}
	return Instant(now.Nano())
}

// Add returns the instant that is d later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns how much later i is than earlier.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

func least[T ~int64](a, b T) T {
	if a < b {
		return a
	}
	return b
}

func most[T ~int64](a, b T) T {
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
