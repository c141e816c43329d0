package tidelock

import (
	"fmt"
	"testing"
	"time"
)

func TestRenewalVectors(t *testing.T) {
	grid := renewalGrid{phase: uint64(123 * time.Millisecond)}
	for millis, micros := range vectors("renewal") {
		ttl := must(time.ParseDuration(millis + "ms"))
		equal(t, fmt.Sprint(grid.renewalTime(believeUntil(0, ttl), ttl).Sub(0).Microseconds()), micros)
	}
}

func TestAFullGridTakesNoMoreLeasesUnlessOneHasLeft(t *testing.T) {
	var grids renewalGrids
	first := grids.join()
	for i := 1; i < maxLeasesOnGrid; i++ {
		equal(t, grids.join().phase, first.phase)
	}
	grids.leave(first)
	equal(t, grids.join().phase, first.phase)
	equal(t, grids.join().phase == first.phase, false)
}

func TestALeaseIsOnItsClientsGridUntilItEnds(t *testing.T) {
	c := connect(t, patient(t))
	grid := c.grids.join()
	lease := must(c.TryAcquire(ctx, t.Name(), long))
	eventually(t, func() bool { return locked(&c.grids.mu, &grid.leases) == 2 })
	failsAs(t, lease.Release(ctx), nil)
	eventually(t, func() bool { return locked(&c.grids.mu, &grid.leases) == 1 })
}
