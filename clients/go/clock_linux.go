package tidelock

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasSafeClock is a variable only so that tests can play another system.
var hasSafeClock = true

// Now reads the clock that local validity rests on.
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

// readClock is a variable only so that tests can play a time namespace.
var readClock = func(clock int32) time.Duration {
	var now unix.Timespec
	// A raw call, since it does not block: it costs less, and keeps the goroutine's core.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic(errno)
	}
	return time.Duration(now.Nano())
}
