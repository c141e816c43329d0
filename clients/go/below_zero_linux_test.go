package tidelock

import (
	"context"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const belowZero = "TIDELOCK_TEST_CLOCK_BELOW_ZERO"

// suspended is for how long the tests pretend that the machine has been suspended.
var suspended atomic.Int64

func init() {
	if os.Getenv(belowZero) != "" {
		suspended.Store(-int64(Now().Add(time.Hour)))
	}
	read := readClock
	readClock = func(clock int32) time.Duration {
		if clock == unix.CLOCK_BOOTTIME {
			return read(clock) + time.Duration(suspended.Load())
		}
		return read(clock)
	}
}

// As it is in a time namespace whose boot time starts at zero, if NTP has sped the clocks up.
func TestAClockBelowZeroChangesNothing(t *testing.T) {
	if os.Getenv(belowZero) == "" {
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "5m")
		child.Env = append(os.Environ(), belowZero+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatal(err, string(output))
		}
		return
	}
	equal(t, Now() < 0, true)
	c := connect(t, patient(t))
	equal(t, c.renewAll(ctx, []Handle{{}}) < Now(), true) // A failed renewal is no ground for local validity.
	t.Run("Renewals", TestALeaseRenewsItselfUntilItIsCutOff)
}

// Go's own timers would let both happen only after many minutes.
func TestASuspensionEndsADerivedContextAndBringsARenewal(t *testing.T) {
	if os.Getenv("TIDELOCK_CHILD") == "" {
		must(0, inAChild(t, "suspended").Run())
		return
	}
	lease := must(connect(t, patient(t)).TryAcquire(ctx, t.Name(), forAnHour))
	derived, cancel := context.WithCancel(lease.Context())
	defer cancel()
	manual := lease.client.newLease(Handle{}, time.Hour, lease.SafeUntil(), false)
	unrenewed, cancel := context.WithCancel(manual.Context())
	defer cancel()
	suspended.Add(int64(2 * time.Hour))
	eventually(t, func() bool { return derived.Err() != nil && unrenewed.Err() != nil && lease.Safe() })
}
