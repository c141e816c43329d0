package tidelock

import "time"

const (
	// Rule 7. A frontend tells only the connections that it knows, and a restart makes it forget them.
	checkInInterval      = 10 * time.Second
	leastBetweenCheckIns = 32 * time.Millisecond
)

// planCheckIn follows each advice that counts. A frontend that sends a route unasked may be leaving, and
// then no other would know of this connection.
func (d *dispatcher) planCheckIn(unaskedRoute bool, now Instant) {
	if unaskedRoute {
		d.checkInAt = least(d.checkInAt, now.Add(leastBetweenCheckIns))
	} else {
		d.checkInAt, d.checkIns = now.Add(checkInInterval), 0
	}
}

// checkIn sends a preamble without calls if one is due, and says when the next will be. A lap ends at the
// first answer. Frontends of release 0.3 give none.
func (d *dispatcher) checkIn(now Instant) Instant {
	// Answers bring no route just after a failover, so a connection may have been offered none yet.
	awaitsRoute := d.checkInAt != 0 && d.frontends.digest == 0 && len(d.frontends.order) > 0
	if len(d.calls) > 0 || (len(d.frontends.route) == 0 && !awaitsRoute) {
		return never
	}
	if all := d.frontends.order; now >= d.checkInAt {
		head := preamble{Timestamp: microsIn(now.Sub(d.origin)), Route: d.frontends.digest}
		d.send(all[d.checkIns%len(all)], encode[toFrontend](head))
		d.checkInAt = now.Add(most(d.margin(), leastBetweenCheckIns))
		if d.checkIns++; d.checkIns >= len(all) {
			d.checkInAt, d.checkIns = now.Add(checkInInterval), 0
		}
	}
	return d.checkInAt
}
