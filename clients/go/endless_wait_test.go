package tidelock

import (
	"testing"
	"time"
)

func TestAnEndlessWaitKeepsItsPlaceBeyondTheMaxWaitOfItsFile(t *testing.T) {
	config := patient(t)
	holder := connect(t, config)
	config.MaxWait = 100 * time.Millisecond
	waiter, held := connect(t, config), must(holder.Acquire(ctx, t.Name(), long))
	granted := later(func() (*Lease, error) { return waiter.Acquire(ctx, t.Name(), long) })
	waiters := func() []Waiter { return must(holder.Waiters(ctx, t.Name(), 0)).Waiters }
	var first []Waiter
	eventually(t, func() bool { first = waiters(); return len(first) > 0 })
	time.Sleep(5 * config.MaxWait)
	equal(t, waiters(), first)
	failsAs(t, held.Release(ctx), nil)
	failsAs(t, must(granted()).Release(ctx), nil)
}
