package tidelock

import (
	"sync"
	"time"
)

// A client with more leases uses several grids, so that its renewals never come in a large burst.
const maxLeasesOnGrid = 64

// A renewalGrid rounds renewal times down to regular instants, so that a client's renewals share
// datagrams. Each grid has a random phase, so the renewals of a fleet stay spread out. See "Renewing
// together" in docs/protocol.md.
type renewalGrid struct {
	phase  uint64
	leases int // Guarded by the mutex of its renewalGrids.
}

// Two steps are just under the time from one renewal until the next is needed, so only a lease's
// first renewal is much earlier than that. The millisecond offsets the one in believeUntil, which
// would make that time less than two steps for the shortest TTLs.
func (g *renewalGrid) renewalTime(safeUntil Instant, ttl time.Duration) Instant {
	latest, step := safeUntil.Add(time.Millisecond-ttl*2/3), ttl*16/100
	return latest - Instant((uint64(latest)+g.phase)%uint64(step))
}

// renewalGrids assigns a client's leases to grids.
type renewalGrids struct {
	mu     sync.Mutex
	newest *renewalGrid
}

func (g *renewalGrids) join() *renewalGrid {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.newest == nil || g.newest.leases == maxLeasesOnGrid {
		g.newest = &renewalGrid{phase: uint64(randomOpaque())}
	}
	g.newest.leases++
	return g.newest
}

func (g *renewalGrids) leave(grid *renewalGrid) {
	g.mu.Lock()
	defer g.mu.Unlock()
	grid.leases--
}
