package tidelock

import (
	"context"
	"strings"
)

const savedMark = "-saved"

// A SavedHandle is only for Client.Adopt, since the lease's holder may still believe in it. Keep it secret.
type SavedHandle struct{ handle Handle }

// Saved lets a detached lease be adopted.
func (h Handle) Saved() SavedHandle { return SavedHandle{h} }

// Text is the form that ParseSavedHandle, the command line and the other clients read.
func (s SavedHandle) Text() string { return s.handle.Text() + savedMark }

// String leaves out the secret, so that it cannot slip into a log.
func (s SavedHandle) String() string { return s.handle.String() }

// ParseSavedHandle reads the Text of a SavedHandle or of a Handle.
func ParseSavedHandle(text string) (SavedHandle, error) {
	h, err := ParseHandle(strings.TrimSuffix(text, savedMark))
	return h.Saved(), err
}

// Handle is for Client.Adopt. Save its Text where only this program's successor can read it.
func (l *Lease) Handle() SavedHandle { return l.handle.Saved() }

// HandOff gives the lease up, as Release does. For one TTL it is kept for whoever adopts its Handle,
// at once and with this token. ctx may come from the lease's own Context.
func (l *Lease) HandOff(ctx context.Context) error {
	return l.giveUpBy(ctx, byHandOff, func(ctx context.Context) error { return l.client.HandOff(ctx, l.handle) })
}

// HandOff is Lease.HandOff for a detached lease. If ctx has ended already, as after SIGTERM, it waits
// for up to a second.
func (c *Client) HandOff(ctx context.Context, lease Handle) error {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.Background(), closingTime)
		defer cancel()
	}
	_, err := expect[handedOff](c.session.write(ctx, handOff{lease}))
	return err
}

// Adopt takes over a lease from an earlier process, with no rival getting in between. The saved handle
// stops working, so save the new one. After a HandOff this is quick, and keeps the token. Otherwise that
// process may still believe, so Adopt waits for its deadline, through outages too, and gives a new token.
// The lease keeps its TTL, limit and value, so only ManualRenewal and IfHeld count among the options.
// After ErrUnknown, call it again on this Client within the TTL, and it goes on from where it was.
func (c *Client) Adopt(ctx context.Context, saved SavedHandle, options Options) (*Lease, error) {
	if !hasSafeClock {
		return nil, errNoSafeClock()
	}
	defer c.takeTurnToSpend(ctx, saved.handle)()
	lease, spent, err := c.adopt(ctx, adopt{saved.handle, randomOpaque()}, options)
	return lease, c.reportSpent(spent, err)
}

// adopt also gives the write that has spent the saved handle, if one has.
func (c *Client) adopt(ctx context.Context, op adopt, options Options) (_ *Lease, spent *task, _ error) {
	var timeout keyRetry
	c.adoptions.Add(1)
	defer c.adoptions.Add(-1)
	urgentAt := never // Until it has a ticket.
	nextStep := func() *task {
		t := newWrite(op).on(options.IfHeld)
		t.urgentAt, t.ofSeveral = urgentAt, c.adoptions.Load() > 1
		return t
	}
	for {
		t, pause := nextStep(), pollInterval
		t.waits = true // Even the first step may spend the handle, so it is resolved through any outage.
		r, firstSent, err := c.session.run(ctx, t)
		if spent == nil && err == nil && len(handlesWon(t.op, r)) > 0 {
			spent = t
		}
		pending, isPending := r.(adoptionPending)
		_, failure := expect[adoptionPending](r, err)
		switch {
		case timeout.bears(ctx, failure):
		case err == nil && !isPending:
			leases, _, err := c.take(ctx, t, r, firstSent, options)
			lease, err := only(leases, err)
			return lease, spent, err
		case err == nil:
			op.Secret = t.op.(adopt).Secret
			op.Handle, pause = Handle{pending.Ticket, op.Secret}, least(pending.Remaining, pending.TTL/3)
			if urgentAt = Now().Add(pending.TTL / 3); t.resumed {
				continue // The ticket has had no poll since.
			}
			urgentAt = urgentAt.Add(pause)
		case spent == nil || !isSilence(err):
			return nil, spent, err
		}
		if !nap(pause, c.open.Done(), ctx.Done()) || c.open.Err() != nil {
			if spent != nil && c.open.Err() == nil {
				c.session.prolongTicket(nextStep())
			}
			return nil, spent, waitIsOver(ctx)
		}
	}
}

// onPollDue promotes an adopter's poll. But the polls of several adoptions stay ordinary over a rate, since
// together they could use up the share that renewals need.
func (s *session) onPollDue(poll *task) {
	if poll.urgentAt = s.now.Add(maxDeferral); !poll.ofSeveral || !s.isOverRate() {
		poll.urgentAt = never
		s.promote(poll)
	}
	s.setTimer(poll)
}

// prolongTicket sends a cancelled adoption's last poll, so that a retry has a whole TTL. It runs outside
// the loop.
func (s *session) prolongTicket(poll *task) {
	poll.onReply = func(r reply) {
		if _, won := r.result.(adopted); won {
			poll.won = r.result
			s.unclaimed.keep(poll)
		}
	}
	s.do(func() {
		poll.urgentAt = least(poll.urgentAt, s.now.Add(s.config.RetryFor/2)) // Nothing repeats it if it times out.
		s.submit(poll)
	})
}
