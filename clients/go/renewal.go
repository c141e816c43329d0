package tidelock

import "time"

// newRenewal makes a plain renewal, which is urgent from dueAt on. safeUntil is the end of the local
// validity of the lease, or never if that is not known.
func newRenewal(lease Handle, ttl time.Duration, dueAt, safeUntil Instant) *task {
	t := newWrite(renew{lease, ttl})
	t.urgentAt, t.safeUntil = dueAt, safeUntil
	return t
}

// enterRenewal has a renewal follow a twin that is still waiting in the window. That is sent after both
// were asked for, so it does all that two would.
func (s *session) enterRenewal(t *task, op renew) {
	if s.givingUp[op.Lease.Token] > 0 {
		s.end(t, reply{err: &Error{Code: ErrNotExecuted,
			Message: "nothing was done: a release or a transfer of this lease may yet take effect"}})
		return
	}
	if t.urgentAt <= s.now {
		t.urgent, t.urgentAt = true, never
	}
	if t.leader = s.renewals[op]; t.leader == nil {
		if s.enterWindow(t) {
			s.renewals[op] = t
		}
		return
	}
	s.window.revive(t.leader)
	t.leader.followers = append(t.leader.followers, t)
	s.setStage(t, stageFollowing)
	s.setTimer(t)
	if t.urgent {
		s.promote(t.leader)
	}
}

// Those whose leader got no result ask for themselves.
func (s *session) tellFollowers(leader *task) {
	followers := leader.followers
	leader.followers = nil
	for _, t := range followers {
		if t.stage == stageFollowing && leader.reply.result != nil {
			s.end(t, leader.reply)
		} else if t.stage == stageFollowing {
			s.enter(t)
		}
	}
}

// onRenewalDue promotes a renewal, but not while an urgent renewal of its lease is out. That one keeps
// the lease. In an outage, more would only pile up at the frontend.
func (s *session) onRenewalDue(t *task) {
	if s.window.hasUrgentRenewal(t.op.(renew).Lease) {
		t.urgentAt = s.now.Add(maxDeferral)
	} else if t.urgentAt = never; t.stage == stageFollowing {
		t.urgent = true
		s.promote(t.leader)
	} else {
		s.promote(t)
	}
	s.setTimer(t)
	s.letOut() // Another renewal of the lease may fall due in this same event.
}

// passOnUrgency is for a task that has ended. If it was an urgent renewal and failed, a later renewal of
// its lease falls due. That was ordinary only because this one was to keep the lease.
func (s *session) passOnUrgency(ended *task, r reply) {
	op, renews := ended.op.(renew)
	if _, kept := r.result.(renewed); !renews || kept || !ended.urgent {
		return
	}
	later := []*task{s.renewals[op]}
	if later[0] == nil {
		later = tasksIn(func(t *task) bool { return t.urgentAt != never }, &s.window.batch)
	}
	for _, t := range later {
		if twin, ok := t.op.(renew); ok && twin.Lease == op.Lease && t.urgentAt != never {
			t.urgentAt = s.now
			s.setTimer(t)
		}
	}
}
