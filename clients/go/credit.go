package tidelock

import "time"

// Rule 15 of docs/internals/protocol.md. An overloaded frontend gives each connection a credit, so that
// the excess waits in the clients, where it costs nothing.
const (
	maxPace = time.Second
	// A datagram with this many new calls has little to gain from waiting for more.
	callsBeyondPace = maxCallsPerDatagram / 2
)

// A credit ends a datagram. An advice with none in its datagram lifts both limits.
type credit struct {
	Pace  micros // The least time between two datagrams of ordinary calls.
	Calls uint32 // The most ordinary calls that may be open. With zero, there is no such limit.
}

func (c credit) pace() time.Duration { return c.Pace.capped(maxPace) }

// hasCredit says whether the frontend has room for another ordinary call.
func (d *dispatcher) hasCredit() bool {
	return d.credit.Calls == 0 || int64(len(d.calls)-d.ended-d.urgentCalls) < int64(d.credit.Calls)
}

// pacedUntil is at most two paces after the latest echo: by then the frontend may be dead, or idle again.
func (d *dispatcher) pacedUntil() Instant {
	pace := d.credit.pace()
	if pace == 0 || d.urgentCalls+d.upkeepCalls > 0 || d.searchingSince != never ||
		d.lastCall-d.lastSent >= callsBeyondPace {
		return longAgo
	}
	return least(d.pacedFrom, d.latestEcho.Add(pace)).Add(pace)
}
