package tidelock

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A machine has the kernel's clocks, which the test slews, suspends and pauses.
type machine struct {
	percent, raw, slewed, suspended, pauseBeforeBoottime time.Duration
}

func (m *machine) runFor(d time.Duration) { m.raw, m.slewed = m.raw+d, m.slewed+d*m.percent/100 }

func (m *machine) read(clock int32) time.Duration {
	switch clock {
	case unix.CLOCK_MONOTONIC_RAW:
		return m.raw
	case unix.CLOCK_MONOTONIC:
		return m.slewed
	}
	m.runFor(m.pauseBeforeBoottime)
	m.pauseBeforeBoottime = 0
	return m.slewed + m.suspended
}

func TestASlewDoesNotCountAndASuspensionDoes(t *testing.T) {
	for _, percent := range []time.Duration{90, 110} {
		m := &machine{percent: percent, raw: 5 * time.Hour, slewed: 4 * time.Hour, suspended: time.Hour}
		began := nowFrom(m.read)
		hasPassed := func(want time.Duration) {
			t.Helper()
			if got := nowFrom(m.read).Sub(began); got != want {
				t.Errorf("at %d%%: got %v, want %v", percent, got, want)
			}
		}
		m.runFor(10 * time.Second)
		hasPassed(10 * time.Second)
		m.suspended += 500 * time.Millisecond // Less than the slew has taken, so neither clock alone shows it.
		hasPassed(10500 * time.Millisecond)
		m.pauseBeforeBoottime = 10 * time.Second
		hasPassed(20500 * time.Millisecond)
	}
}

func TestWithoutASafeClockAClientReadsButHoldsNothing(t *testing.T) {
	c := connect(t, patient(t))
	handle := must(c.TryAcquire(ctx, t.Name(), long)).Detach()
	hasSafeClock = false
	defer func() { hasSafeClock = true }()
	for _, err := range []error{
		errOf(c.Acquire(ctx, "a", long)), errOf(c.TryAcquire(ctx, "a", long)), errOf(c.Redeem(ctx, handle, long)),
		errOf(c.TryAcquireAll(ctx, []string{"a"}, long)), errOf(c.Renew(ctx, handle, 0)),
	} {
		failsAs(t, err, ErrUnsupported)
		equal(t, strings.Contains(err.Error(), "no clock"), true)
	}
	awaitCounts(t, c, 1, 0)
	failsAs(t, c.Release(ctx, handle), nil)
}
