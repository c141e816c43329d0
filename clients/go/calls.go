package tidelock

import (
	"bytes"
	"net/netip"
	"time"
)

// The messages in a datagram, which carry those in messages.go: see docs/internals/protocol.md.

type micros uint64

func microsIn(d time.Duration) micros { return micros(d / time.Microsecond) }

// capped is a frontend's wait or delay, as a client counts it.
func (m micros) capped(longest time.Duration) time.Duration {
	if m > microsIn(longest) {
		return longest
	}
	return time.Duration(m) * time.Microsecond
}

// To a frontend.
type (
	call struct {
		ID     uint64
		Body   string
		Urgent bool
	}
	preamble struct {
		Timestamp, Wait micros
		Route           uint64
	}
)

// To a client.
type (
	certificate struct {
		View  view
		Slot  uint64
		Votes []vote
	}
	view struct {
		Number      uint64
		Leader      uint8
		Incarnation opaque
	}
	vote struct {
		Replica uint8
		View    view
		Slot    uint64
		Digest  opaque
	}
	answer struct {
		Call uint64 // Zero for a notice.
		Body string
	}
	deferral struct {
		Call   uint64
		Reason deferralReason
		Delay  micros
	}
	advice struct{ Echo, Wait micros }
	route  struct {
		Digest    uint64
		Sender    endpoint
		Frontends []endpoint
	}
	members   struct{ Voters []uint8 }
	fallbacks struct {
		Proxies, Sequencers []endpoint
		Zones               []zoneRoute
	}
	zoneRoute struct {
		Zone      string
		Frontends []endpoint
	}
	endpoint struct {
		IP   string
		Port uint16
	}
)

// address is not valid unless the IP has 4 or 16 bytes.
func (e endpoint) address() netip.AddrPort {
	ip, _ := netip.AddrFromSlice([]byte(e.IP))
	return netip.AddrPortFrom(ip.Unmap(), e.Port)
}

type deferralReason uint8

const (
	deferredInProgress deferralReason = iota
	deferredOverloaded
	deferredOverRate
)

// provesCommitted is true if the leader and a majority voted alike, in its view, for a log with its
// slot.
func (c certificate) provesCommitted(m members) bool {
	voters := map[uint8]bool{}
	for _, v := range c.Votes {
		alike := v.View == c.View && v.Slot == c.Votes[0].Slot && v.Digest == c.Votes[0].Digest
		if !alike || v.Slot < c.Slot || bytes.IndexByte(m.Voters, v.Replica) < 0 {
			return false
		}
		voters[v.Replica] = true
	}
	return len(voters) > len(m.Voters)/2 && voters[c.View.Leader]
}
