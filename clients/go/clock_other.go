//go:build !linux

package tidelock

import "time"

// Go's monotonic clock may be slewed, and may stand still in a suspension. It will do for retries,
// but not for local validity.
const hasSafeClock = false

var start = time.Now()

// Now reads the clock that times retries.
func Now() Instant { return Instant(time.Since(start)) }
