package tidelock

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
)

// The siblings are the open connections of this process that have the same configured frontends. Those may all
// be replaced, so each sibling also tries the ones that the cluster has last named to any of them.
type siblings struct {
	key     string
	count   int // families guards it.
	learned atomic.Pointer[[]netip.AddrPort]
}

var families = struct {
	sync.Mutex
	byKey map[string]*siblings
}{byKey: map[string]*siblings{}}

func joinSiblings(config Config) *siblings {
	families.Lock()
	defer families.Unlock()
	key := fmt.Sprint(config.Proxies, config.Sequencers)
	if families.byKey[key] == nil {
		families.byKey[key] = &siblings{key: key}
	}
	families.byKey[key].count++
	return families.byKey[key]
}

func (s *siblings) leave() {
	families.Lock()
	defer families.Unlock()
	if s.count--; s.count == 0 {
		delete(families.byKey, s.key)
	}
}

// shareFrontends passes on what this connection has learned, and takes up what its siblings have.
func (c *connection) shareFrontends() {
	l := &c.dispatcher.frontends
	if l.hasNews {
		news := joined(joined(l.route, l.fallbacks.Sequencers), l.fallbacks.Proxies)
		l.hasNews = false
		c.siblings.learned.Store(&news)
	}
	if learned := c.siblings.learned.Load(); learned != c.takenUp {
		c.takenUp, l.inherited = learned, *learned
		c.dispatcher.setKnown(l.known)
	}
}
