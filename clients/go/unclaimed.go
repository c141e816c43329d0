package tidelock

import "context"

// The oldest are forgotten first, since what those won has most likely expired.
const mostUnclaimed = 16384

// unclaimed are the writes that won something by spending a handle or a ticket, and whose callers have
// not taken it. A release would let a rival in, and the spent handle could not win it again. So it is
// left to expire, and a call that presents that handle again goes on from it.
type unclaimed struct {
	bySpent map[Handle]*task
	order   []*task
}

// spentBy gives the handle or the ticket that an adopt, a redeem or a transfer spends.
func spentBy(op operation) (Handle, bool) {
	switch op := op.(type) {
	case adopt:
		return op.Handle, true
	case redeem:
		return op.Ticket, true
	case transfer:
		return op.Lease, true
	}
	return Handle{}, false
}

func (u *unclaimed) keep(t *task) {
	if u.bySpent == nil {
		u.bySpent = map[Handle]*task{}
	}
	spent, _ := spentBy(t.op)
	u.bySpent[spent], u.order = t, append(u.order, t)
	if len(u.order) > mostUnclaimed {
		if oldest, _ := spentBy(u.order[0].op); u.bySpent[oldest] == u.order[0] {
			delete(u.bySpent, oldest)
		}
		u.order = u.order[1:]
	}
}

// follows is true if later is a retry of earlier, or gives up what that won. An adoption is not the old
// holder's to end.
func follows(later, earlier operation) bool {
	_, releases := later.(release)
	switch earlier := earlier.(type) {
	case adopt:
		_, adopts := later.(adopt)
		return adopts
	case redeem:
		again, redeems := later.(redeem)
		return releases || (redeems && again.TTL == earlier.TTL && again.Value == earlier.Value)
	}
	_, transfers := later.(transfer)
	return releases || transfers
}

// onGone is for a write whose handle is gone, which may be the doing of an earlier write of this client's.
func (s *session) onGone(t *task, r result) {
	handle, spends := spentBy(t.op)
	if op, ok := t.op.(release); ok {
		handle = op.Handle
	}
	others := s.spending[handle]
	if spends {
		others--
	}
	earlier := s.unclaimed.bySpent[handle]
	switch {
	case spends && t.replied: // Its caller has left.
	case others > 0 && t.number > t.who.acknowledged+1:
		s.setStage(t, stageRefused) // It asks for its result again once it is the oldest.
		return
	case earlier == nil || !follows(t.op, earlier.op):
	case t.releases():
		delete(s.unclaimed.bySpent, handle)
		s.giveBack(handlesWon(earlier.op, earlier.won))
	default:
		delete(s.unclaimed.bySpent, handle)
		t.op, t.firstSent, t.tokenFloor, t.resumed = earlier.op, earlier.firstSent, earlier.tokenFloor, true
		r = earlier.won
	}
	s.finishWrite(t, r)
}

// leaveUnclaimed is for a caller that has had the result of this write, and cannot use it. It runs
// outside the loop.
func (s *session) leaveUnclaimed(t *task) {
	s.do(func() {
		t.won = t.reply.result
		s.unclaimed.keep(t)
	})
}

// takeTurnToSpend waits for the client's earlier calls that spend this handle, or until ctx ends. One that
// has just been cancelled may have yet to leave its steps unclaimed.
func (c *Client) takeTurnToSpend(ctx context.Context, handle Handle) (leave func()) {
	first, leave := c.spenders.enter(handle.Text())
	select {
	case <-first:
	case <-ctx.Done():
	}
	return leave
}
