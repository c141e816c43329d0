package tidelock

import (
	"net/netip"
	"reflect"
	"sync"
)

// openConnections has each open *connection of this process as a key.
var openConnections sync.Map

// learnedBySiblings gives the frontends that the cluster has named to another client with the same
// configured ones. Those may all have been replaced.
func learnedBySiblings(config Config) (learned []netip.AddrPort) {
	openConnections.Range(func(key, _ any) bool {
		other := key.(*connection)
		if reflect.DeepEqual(other.config.Proxies, config.Proxies) && reflect.DeepEqual(other.config.Sequencers, config.Sequencers) {
			other.mu.Lock()
			defer other.mu.Unlock()
			l := &other.dispatcher.frontends
			learned = joined(joined(l.route, l.fallbacks.Sequencers), l.fallbacks.Proxies)
		}
		return len(learned) == 0
	})
	return learned
}
