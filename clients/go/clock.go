package tidelock

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// An Instant is CLOCK_MONOTONIC_RAW plus the time that the machine has spent suspended, in
// nanoseconds. Unlike the clock behind time.Now it is not slewed by NTP, and it runs on through a
// suspension, as leases do.
type Instant int64

const never = Instant(math.MaxInt64)

// Now reads the clock that beliefs rest on.
func Now() Instant { return nowFrom(readClock) }

// CLOCK_BOOTTIME and CLOCK_MONOTONIC are slewed alike, so they differ by just the time suspended.
// A pause between the two would be measured with the slew, so a slow reading is repeated.
func nowFrom(read func(clock int32) time.Duration) Instant {
	for {
		raw := read(unix.CLOCK_MONOTONIC_RAW)
		awake := read(unix.CLOCK_MONOTONIC)
		suspended := read(unix.CLOCK_BOOTTIME) - awake
		if read(unix.CLOCK_MONOTONIC_RAW)-raw <= time.Millisecond {
			return Instant(raw + suspended)
		}
	}
}

func readClock(clock int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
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
