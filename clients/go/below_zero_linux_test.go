package tidelock

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const belowZero = "TIDELOCK_TEST_CLOCK_BELOW_ZERO"

func init() {
	if os.Getenv(belowZero) == "" {
		return
	}
	read, offset := readClock, time.Duration(Now())+time.Hour
	readClock = func(clock int32) time.Duration {
		if clock == unix.CLOCK_BOOTTIME {
			return read(clock) - offset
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
	equal(t, c.renewAll(ctx, []Handle{{}}) < Now(), true) // A failed renewal is no ground for belief.
	t.Run("Renewals", TestALeaseRenewsItselfUntilItIsCutOff)
}
