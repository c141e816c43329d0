package tidelock

import (
	"context"
	"errors"
	"time"
)

// Shared is the Limit of a lease that any number of others may share.
const Shared = 1000

const (
	// Of an offer whose grant came late. A waiter that never hears in time must not keep the name.
	maxOfferRenewals = 8

	widestWait = 365 * 24 * time.Hour // No cluster allows a longer one.

	firstPause, longestPause = 2 * time.Millisecond, 100 * time.Millisecond // Before asking again.
	// A whole fleet may be waiting for a new cluster to begin granting.
	longestPauseInQuarantine = time.Second

	// With this victim, a preemptor that has lost its place in the wait queue gets another, and
	// revokes nobody.
	noNewVictim = ^Token(0)
)

// Options are the terms of a lease. The zero value is an exclusive one of 10 s that renews itself.
type Options struct {
	TTL time.Duration // From 100 ms to the cluster's limit.
	// The most holders, this one included, to share the name with: from 1 to Shared.
	Limit uint16
	Value string // Up to 256 bytes for others to read, such as the holder's address.
	// Leaves renewal to Lease.Renew. Otherwise it happens before a third of the TTL has passed.
	// So a worker that hangs loses its lease. It is off because one late Renew loses it too; use it
	// where a lease should last only while work progresses. No gain was measured. It has no journal
	// entry of its own; journal/flow-control.md says when such a renewal is urgent.
	ManualRenewal bool
	IfHeld        Condition // After a wait, it must still be met at the grant.
}

func (o Options) terms() terms {
	if o.TTL == 0 {
		o.TTL = 10 * time.Second
	}
	if o.Limit == 0 {
		o.Limit = 1
	}
	return terms{o.TTL, o.Limit, o.Value}
}

// mayBeValid goes by the limits of every cluster. One's own longest TTL is known only to it.
func (t terms) mayBeValid() bool {
	return millisRoundedUp(t.TTL) >= 100 && t.TTL <= 365*24*time.Hour && t.Limit <= Shared && len(t.Value) <= 256
}

// Acquire waits, first come first served, until the name is granted or ctx ends, through outages
// too. After that ctx has no bearing on the lease.
// A name is 1 to 255 bytes of printable ASCII without spaces.
//
// A Client has one lease or one waiter for a name, whichever goroutine asks. A second call stays out
// of the wait queue until the first has let go, behind any earlier such call. Use two Clients to
// count as two.
func (c *Client) Acquire(ctx context.Context, name string, options Options) (*Lease, error) {
	first, leave := c.rivals.enter(name)
	defer leave()
	if !isClosed(first) && options.terms().mayBeValid() { // Otherwise the service says what is wrong.
		select {
		case <-first:
		case <-ctx.Done():
		case <-c.open.Done():
		}
		if ctx.Err() != nil || c.open.Err() != nil {
			return nil, waitIsOver(ctx)
		}
	}
	w := waiter{client: c, options: options}
	return w.wait(ctx, name)
}

func (w *waiter) wait(ctx context.Context, name string) (*Lease, error) {
	c, longest := w.client, longestPause
	for pause := firstPause; ; pause = least(2*pause, longest) {
		wait := widestWait
		if deadline, ok := ctx.Deadline(); ok {
			wait = most(least(wait, time.Until(deadline)), time.Millisecond)
		}
		asked := acquire{name, randomOpaque(), w.options.terms(), wait}
		var op operation = asked
		// A second preempt that names no victim would revoke whoever has been granted the name since.
		revokes := w.preempts && (w.victim != nil || w.effect == effectNone)
		if revokes {
			c.outwaitEndedWaits(ctx, name)
			op = preempt{asked, w.victim}
		} else if w.effect == effectMaybe {
			return nil, w.lostOffer
		} else if w.preempts {
			op = preempt{asked, optional(noNewVictim)}
		}
		leases, joined, err := w.ask(ctx, newWrite(op))
		if revokes {
			w.effect = most(w.effect, effectOf(err))
		}
		if revokes && w.effect == effectDone && errors.Is(err, ErrBusy) {
			revokes = false // It has been queued, and its victim has been replaced since.
			leases, joined, err = w.ask(ctx, newWrite(preempt{asked, optional(noNewVictim)}))
		}
		if w.preempts && !revokes && errors.Is(err, ErrBusy) {
			// This client has a reserved waiter or a lease there already, so the preemptor goes to the
			// back.
			leases, joined, err = w.ask(ctx, newWrite(asked))
		}
		if joined != nil {
			leases, err = w.stayQueued(ctx, name, *joined)
		}
		if err == nil {
			return leases[0], nil
		}
		// It is in its own way, or missed its offer, or heard of its grant too late.
		missed := errors.Is(err, ErrBusy) || errors.Is(err, ErrGone) || errors.Is(err, ErrTooLate)
		if revokes && joined == nil && errors.Is(err, ErrBusy) {
			missed = false // The name is cordoned, or the victim has gone.
		}
		if isQuarantine(err) {
			longest = longestPauseInQuarantine
		}
		if (missed || w.awaitsKey || isSilence(err) || isQuarantine(err)) && nap(pause, c.open.Done(), ctx.Done()) && c.open.Err() == nil {
			continue
		}
		if missed {
			err = waitIsOver(ctx)
		} else if isSilence(err) || isQuarantine(err) {
			err.(*Error).cause = ctx.Err()
		}
		if w.lostOffer != nil {
			w.lostOffer.cause, err = ctx.Err(), w.lostOffer
		}
		return nil, err
	}
}

// TryAcquire is Acquire without the wait: it fails with ErrBusy instead.
func (c *Client) TryAcquire(ctx context.Context, name string, options Options) (*Lease, error) {
	leases, _, err := c.ask(ctx, newWrite(acquire{Name: name, Secret: randomOpaque(), Terms: options.terms()}), options)
	return only(leases, err)
}

// TryAcquireAll takes up to 16 names, all or none. The leases are independent, and in that order.
func (c *Client) TryAcquireAll(ctx context.Context, names []string, options Options) ([]*Lease, error) {
	op := acquireAll{Terms: options.terms()}
	for _, name := range names {
		op.Members = append(op.Members, member{name, randomOpaque()})
	}
	leases, _, err := c.ask(ctx, newWrite(op), options)
	return leases, err
}

// Redeem takes over a transferred lease, with a new token and the limit that it had.
// After ErrUnknown, call it again on this Client with the same options, and it gives what it had won.
func (c *Client) Redeem(ctx context.Context, ticket Handle, options Options) (*Lease, error) {
	defer c.takeTurnToSpend(ctx, ticket)()
	t := newWrite(redeem{ticket, randomOpaque(), options.terms().TTL, options.Value})
	leases, _, err := c.ask(ctx, t, options)
	if _, isSpent := t.reply.result.(granted); isSpent {
		err = c.reportSpent(t, err)
	}
	return only(leases, err)
}

type waiter struct {
	client   *Client
	options  Options
	preempts bool
	effect   effect
	victim   *Token
	// An offer that it won too late, or may have won. If it then gets nothing, this is how it ends,
	// since any other failure would say that it had never held the name.
	lostOffer *Error

	timeout   keyRetry
	awaitsKey bool // The latest write was denied, and the key file may be about to change.
}

type queuedWaiter struct {
	Handle
	ahead uint16
}

func (w *waiter) ask(ctx context.Context, t *task) ([]*Lease, *queuedWaiter, error) {
	t.waits = true
	leases, joined, err := w.client.ask(ctx, t, w.options)
	w.awaitsKey = w.timeout.bears(ctx, err)
	if errors.Is(err, ErrUnknown) || (errors.Is(err, ErrTooLate) && w.lostOffer == nil) {
		w.lostOffer = err.(*Error)
	}
	return leases, joined, err
}

func isSilence(err error) bool { return errors.Is(err, ErrNotExecuted) || errors.Is(err, ErrUnknown) }

// isQuarantine is true of the refusal that a new or restored cluster gives until it begins to grant.
func isQuarantine(err error) bool { return refusedFor(err, causeQuarantine) }

func waitIsOver(ctx context.Context) error {
	return &Error{Code: ErrBusy, Message: "the wait was over before the name could be had", cause: ctx.Err()}
}

// ask makes a write that ends in leases, or in a waiter, or in an error.
func (c *Client) ask(ctx context.Context, t *task, options Options) ([]*Lease, *queuedWaiter, error) {
	if !hasSafeClock {
		return nil, nil, errNoSafeClock()
	}
	r, firstSent, err := c.session.run(ctx, t.on(options.IfHeld))
	if err != nil {
		return nil, nil, err
	}
	return c.take(ctx, t, r, firstSent, options)
}

// take makes leases, a waiter or an error of the result of t.
func (c *Client) take(ctx context.Context, t *task, r result, firstSent Instant, options Options) ([]*Lease, *queuedWaiter, error) {
	won := handlesWon(t.op, r)
	var ttl time.Duration
	switch r := r.(type) {
	case granted:
		ttl = r.TTL
	case adopted:
		ttl = r.TTL
	case grantedAll:
		ttl = r.TTL
	case queued:
		return nil, &queuedWaiter{won[0], r.Ahead}, nil
	default:
		return nil, nil, errorOf(r)
	}

	until := validityEnd(firstSent, ttl)
	// A late grant leaves too little time for its first renewal. A ticket or an offer is for one use, so a
	// grant for one is renewed rather than given back, even if later renewals are left to the user.
	_, spends := spentBy(t.op)
	forOneUse := spends || (t.waits && ctx.Err() == nil)
	var notRenewed error
	now := Now()
	if left := until.Sub(now); (!options.ManualRenewal && left < ttl*2/3) || (forOneUse && left <= 0) {
		if t.waits {
			inDoubt := ttl / 4
			if options.ManualRenewal {
				inDoubt = 0
			}
			until, notRenewed = c.renewOffer(ctx, won[0], until, inDoubt)
		} else if spends {
			var renewedUntil Instant
			renewedUntil, notRenewed = c.Renew(ctx, won[0], 0)
			until = most(until, renewedUntil)
		} else {
			until = most(until, c.renewAll(ctx, won))
		}
		now = Now()
	}
	if until <= now {
		switch {
		case !spends:
			c.session.do(func() { c.session.giveBack(won) })
		case isLoss(notRenewed):
			return nil, nil, notRenewed
		default:
			c.session.leaveUnclaimed(t)
		}
		return nil, nil, &Error{Code: ErrTooLate, Message: "the grant took longer than its TTL to arrive; try a longer TTL"}
	}
	leases := make([]*Lease, len(won))
	for i, handle := range won {
		leases[i] = c.newLease(handle, ttl, until, !options.ManualRenewal)
	}
	return leases, nil, nil
}

// renewOffer gives the new end of local validity, and any refusal. Another outage may meet the renewal,
// so it is resolved while the wait lasts, and repeated if it leaves too little time.
func (c *Client) renewOffer(ctx context.Context, lease Handle, until Instant, tooLittle time.Duration) (Instant, error) {
	for tries := 0; tries < maxOfferRenewals && ctx.Err() == nil && c.open.Err() == nil; tries++ {
		t := newUrgentWrite(renew{Lease: lease})
		t.waits = true
		r, firstSent, err := c.session.run(ctx, t)
		done, err := expect[renewed](r, err)
		if err == nil {
			until = most(until, validityEnd(firstSent, done.TTL))
		}
		if until.Sub(Now()) > tooLittle || (err != nil && !isSilence(err)) {
			return until, err
		}
	}
	return until, nil
}

// renewAll says until when all the leases are safe, or gives longAgo if a renewal failed.
func (c *Client) renewAll(ctx context.Context, leases []Handle) Instant {
	earliest, untils := never, make(chan Instant)
	for _, lease := range leases {
		go func(lease Handle) {
			until, _ := c.Renew(ctx, lease, 0)
			untils <- until
		}(lease)
	}
	for range leases {
		earliest = least(earliest, <-untils)
	}
	return earliest
}

func only(leases []*Lease, err error) (*Lease, error) {
	if err != nil {
		return nil, err
	}
	return leases[0], nil
}
