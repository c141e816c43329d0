package tidelock

// An upkeep renews one lease automatically, from a seat in a group.
type upkeep struct {
	seat
	lease     *Lease
	notBefore Instant // Of its next renewal.
}

func (u *upkeep) begin() {
	u.seat = seat{occupant: u, handle: u.lease.handle, ttl: u.lease.ttl}
	u.lease.client.session.keepAlives.take(&u.seat)
	u.lease.client.session.holders[u.handle.Token] = u
	u.plan()
}

// askNow follows a notice. That has no proof that it was committed, so only the renewal's result
// counts.
func (u *upkeep) askNow() {
	t := newRenewal(u.handle, 0, longAgo, u.lease.SafeUntil())
	t.onReply = u.lease.onRenewal
	u.lease.client.session.submit(t)
}

// plan follows any change to the lease.
func (u *upkeep) plan() {
	if u.lease.troubled.Load() {
		u.leave()
		if holders := u.lease.client.session.holders; holders[u.handle.Token] == u { // It may have been adopted here.
			delete(holders, u.handle.Token)
		}
	} else if u.group != nil && u.plain == nil {
		u.fallDueAt(most(renewalTime(u.group.phase, u.lease.SafeUntil(), u.ttl), u.notBefore))
	}
}

func (u *upkeep) onKept(sent Instant, _ *keptAlive) {
	u.lease.extend(validityEnd(sent, u.ttl), u.group.session.now)
	u.plan()
}

func (u *upkeep) keepAlone() {
	if u.lease.troubled.Load() { // It is about to leave.
		return
	}
	s := u.group.session
	askedAt := s.now
	u.plain = newRenewal(u.handle, 0, longAgo, u.lease.SafeUntil())
	u.plain.onReply = func(r reply) {
		if _, done := r.result.(renewed); done && r.err == nil {
			u.alone = false
		} else {
			u.notBefore = askedAt.Add(pauseAfterFailure(u.ttl))
		}
		u.plain = nil
		u.lease.onRenewal(r)
	}
	s.submit(u.plain)
}
