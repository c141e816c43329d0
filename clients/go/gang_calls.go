package tidelock

import (
	"context"
	"sync"
)

// gangCalls are a client's calls for gangs that are under way. The service tells the calls of two
// clients apart, but not two calls of one client, so here they are kept from undoing each other.
type gangCalls struct {
	mu      sync.Mutex
	byLease map[Token]map[*gangCaller]struct{}
}

type gangCaller struct {
	calls      *gangCalls
	lease      Token
	digest     opaque
	unwanted   <-chan struct{}
	hasGivenUp bool
}

func (g *gangCalls) enter(ctx context.Context, lease Token, digest opaque) *gangCaller {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byLease == nil {
		g.byLease = map[Token]map[*gangCaller]struct{}{}
	}
	if g.byLease[lease] == nil {
		g.byLease[lease] = map[*gangCaller]struct{}{}
	}
	caller := &gangCaller{calls: g, lease: lease, digest: digest, unwanted: ctx.Done()}
	g.byLease[lease][caller] = struct{}{}
	return caller
}

func (c *gangCaller) leave() {
	c.calls.mu.Lock()
	defer c.calls.mu.Unlock()
	if delete(c.calls.byLease[c.lease], c); len(c.calls.byLease[c.lease]) == 0 {
		delete(c.calls.byLease, c.lease)
	}
}

// mustWait is true while another call's cancellation would end this call's gang, or the service would
// refuse this call for an abandoned call's other names.
func (c *gangCaller) mustWait() bool {
	c.calls.mu.Lock()
	defer c.calls.mu.Unlock()
	for other := range c.calls.byLease[c.lease] {
		if other.hasGivenUp || (other.digest != c.digest && isClosed(other.unwanted)) {
			return true
		}
	}
	return false
}

// giveUp says whether no other call still wants the same gang.
func (c *gangCaller) giveUp() (wasLast bool) {
	c.calls.mu.Lock()
	defer c.calls.mu.Unlock()
	c.hasGivenUp = true
	for other := range c.calls.byLease[c.lease] {
		if !other.hasGivenUp && other.digest == c.digest {
			return false
		}
	}
	return true
}
