package tidelock

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Standing says how far a lease can be relied on.
type Standing string

const (
	Held Standing = "held"
	// InDoubt is safe for now, but a quarter of the TTL is left, it was revoked, or its client was
	// closed. Wind down.
	InDoubt Standing = "in_doubt"
	// Lapsed is not safe. Lease time pauses in an outage, so a renewal may yet return it to Held,
	// with the same token and no other holder in between.
	Lapsed  Standing = "lapsed"
	Lost    Standing = "lost"     // It has ended.
	GivenUp Standing = "given_up" // It was released, transferred or detached.
)

// The service counts ttl from some moment after the request was first sent, on a clock that is not
// ours. Local validity ends first as long as the two differ by under 1% of the TTL and a
// millisecond.
func validityEnd(firstSent Instant, ttl time.Duration) Instant {
	return firstSent.Add(ttl - ttl/100 - time.Millisecond)
}

// A Lease is a name that was granted. Any goroutine may use it. Unless its renewal is manual, it is
// kept until it is released, transferred or detached, or its client is closed.
type Lease struct {
	client *Client
	handle Handle
	ttl    time.Duration
	upkeep *upkeep // Nil if its renewal is manual.

	renewing atomic.Bool  // A call of Renew is under way, and will fall due.
	askedAt  atomic.Int64 // An Instant, for yieldToRenewal.
	// Renew was called since the last renewal, and before the doubt.
	askedInTime atomic.Bool

	// Only the holder of mu writes these three. A lease that is Held is read without mu, so that a
	// preempted reader holds up no renewal.
	until    atomic.Int64          // An Instant.
	troubled atomic.Bool           // It was revoked, or has ended.
	spell    atomic.Pointer[spell] // Nil until Context is called in the present spell, or after the last.

	mu       sync.Mutex // Taken after the session's loop, and before the sentry's mutex.
	revoked  bool
	detached bool
	handOffs int           // Those that took effect, or may yet.
	transfer chan struct{} // Closed when the latest Transfer has ended. Nil if there was none.
	mayRetry bool          // The latest Transfer or HandOff failed, and a retry could still pass the lease on.
	ending   Standing      // Empty until it is Lost or GivenUp.
	cause    error         // Why the last spell ended. Nil while it is Held.
	fence    *fence        // Nil unless one is up.

	trouble            Trouble
	denied             bool // The last renewal was.
	stalledWhenRenewed time.Duration
}

func (c *Client) newLease(handle Handle, ttl time.Duration, until Instant, autoRenew bool) *Lease {
	l := &Lease{client: c, handle: handle, ttl: ttl, stalledWhenRenewed: c.session.stalls.total(Now())}
	l.until.Store(int64(until))
	if autoRenew {
		l.upkeep = &upkeep{lease: l, notBefore: longAgo}
		c.session.post(l.upkeep.begin)
	}
	return l
}

// Token is for whatever the lease protects, which should refuse any token lower than one that it
// has seen. Nothing else can stop a holder that was paused between a check and its next step.
func (l *Lease) Token() Token { return l.handle.Token }

// Context is cancelled as soon as the lease is anything but Held. That normally leaves a quarter of
// the TTL to wind down. If the lease returns to Held, a later call gives a new context. From Go 1.20
// on, context.Cause says why it ended: ErrInDoubt, ErrRevoked, ErrGone or ErrGivenUp. Trouble says more.
func (l *Lease) Context() context.Context {
	if present := l.spell.Load(); present != nil && present.Err() == nil {
		return present
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	held, last := l.review(Now()) == Held, l.spell.Load()
	if last != nil && (!held || last.Context.Err() == nil) {
		return last
	}
	next := newSpell(l)
	if held {
		l.client.sentry.watch(next)
	} else {
		next.cancel(l.cause)
	}
	l.spell.Store(next)
	return next
}

// Fence has the kernel kill this process, with SIGKILL, shortly before SafeUntil. That needs no
// goroutine to run, so it stops work in a process that is paused, or too busy to cancel a derived
// context. It is off by default, since an outage would then restart every holder. Use it if what
// the lease protects does not check tokens. See journal/fences.md.
//
// Release, Transfer and Detach lower the fence, so call them only once the work has stopped.
// Closing the client leaves it up. Fence fails as ErrInDoubt unless the lease is Held, as
// ErrInvalid in process 1, and as ErrFull if the kernel has no timer left.
func (l *Lease) Fence() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if standing := l.review(Now()); standing != Held {
		return &Error{Code: ErrInDoubt, Message: "no fence was set: the lease is " + string(standing)}
	}
	if l.fence == nil {
		l.fence, err = newFence()
		l.setUntil(l.SafeUntil())
	}
	return err
}

func (l *Lease) setUntil(until Instant) {
	l.until.Store(int64(until))
	if l.fence != nil {
		if l.fence.arm(until); l.hasEarlyFence() {
			l.client.sentry.setEarlyFence(l, true)
		}
	}
}

// A fence is set an eighth of its wait early, which after a long renewal is before any doubt.
func (l *Lease) hasEarlyFence() bool { return l.fence != nil && l.SafeUntil().Sub(Now()) > l.ttl }

// putOffFence is for the sentry, which calls again soon if the lease is busy.
func (l *Lease) putOffFence() {
	if !l.mu.TryLock() {
		return
	}
	defer l.mu.Unlock()
	if l.hasEarlyFence() {
		l.fence.arm(l.SafeUntil())
	} else {
		l.client.sentry.setEarlyFence(l, false)
	}
}

// SafeUntil is the moment until which nobody else believes that they hold a conflicting lease, as
// long as this machine's clock keeps within 1% of the service's rate. Renewals move it on.
func (l *Lease) SafeUntil() Instant { return Instant(l.until.Load()) }

func (l *Lease) doubtAt() Instant { return l.SafeUntil().Add(-l.ttl / 4) }

// Safe is true before SafeUntil.
func (l *Lease) Safe() bool {
	l.yieldToRenewal()
	return l.SafeUntil() > Now()
}

// Standing says how the lease stands at this moment.
func (l *Lease) Standing() Standing {
	l.yieldToRenewal()
	return l.standing()
}

func (l *Lease) standing() Standing {
	if l.isHeld(Now()) {
		return Held
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.review(Now())
}

func (l *Lease) isHeld(now Instant) bool {
	return now < l.doubtAt() && !l.troubled.Load() && !isClosed(l.client.open.Done())
}

// Renew makes the lease last at least ttl from now (if zero, the TTL that it was granted). It never
// shortens a lease, nor revives one that has expired.
func (l *Lease) Renew(ctx context.Context, ttl time.Duration) error {
	if Now() < l.doubtAt() {
		l.askedInTime.Store(true)
	}
	// If an earlier renewal is still out, this one falls due as if that one had just succeeded.
	if l.renewing.Swap(true) {
		return l.renew(ctx, ttl, Now().Add(l.ttl/6))
	}
	defer l.renewing.Store(false)
	return l.renew(ctx, ttl, l.SafeUntil().Add(-l.ttl*5/6))
}

func (l *Lease) renew(ctx context.Context, ttl time.Duration, dueAt Instant) error {
	t := newRenewal(l.handle, ttl, dueAt, l.SafeUntil())
	t.onReply = l.onRenewal
	r, _, err := l.client.session.run(ctx, t)
	_, err = expect[renewed](r, err)
	return err
}

// onRenewal takes the reply to a plain renewal. It runs inside the loop.
func (l *Lease) onRenewal(r reply) {
	now := l.client.session.now
	if done, ok := r.result.(renewed); ok && r.err == nil {
		l.extend(validityEnd(r.firstSent, done.TTL), now)
	} else {
		l.noteRefusal(r.result, now)
	}
	if l.upkeep != nil {
		l.upkeep.plan()
	}
}

func (l *Lease) extend(until, now Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.review(now); l.ending != "" || until <= l.SafeUntil() {
		return
	}
	l.setUntil(until)
	if l.denied = false; now < l.doubtAt() {
		l.stalledWhenRenewed = l.client.session.stalls.total(now)
		l.askedInTime.Store(false)
	}
	if l.cause != nil && l.isHeld(now) { // A new spell begins.
		l.cause = nil
		l.spell.Store(nil)
	} else if present := l.spell.Load(); present != nil {
		present.doubtAt.Store(int64(l.doubtAt()))
	}
}

func (l *Lease) noteRefusal(r result, now Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	standing := l.review(now)
	l.denied = failedAs(r, failedDenied)
	switch {
	case l.ending != "":
	case failedAs(r, failedRevoked) && !l.revoked:
		if l.revoked, l.trouble = true, TroubleRevoked; r.(failed).Message == preemptedMessage {
			l.trouble = TroublePreempted
		}
		l.troubled.Store(true)
		l.review(now)
	case failedAs(r, failedGone):
		if standing == Held {
			l.trouble = TroubleTakenOver
		}
		l.end(Lost, now)
	}
}

// A disposal is a way to give a lease up.
type disposal int

const (
	byRelease disposal = iota
	byTransfer
	byHandOff
	byDetach
)

// Release gives the lease up. It is no longer safe from the moment of the call, whatever the result.
// After Detach or HandOff it does nothing and fails as ErrInvalid, and it waits for a Transfer that
// is under way. So it may always be deferred. If either call failed, but not as ErrRevoked, the lease is
// kept for a retry. To release it anyway, pass Detach's handle to Client.Release.
func (l *Lease) Release(ctx context.Context) error {
	return l.giveUpBy(ctx, byRelease, func(ctx context.Context) error { return l.client.Release(ctx, l.handle) })
}

// Transfer gives the lease up, as Release does, for a one-use ticket. For one TTL the name is kept
// for whoever passes that to Client.Redeem. ctx may come from the lease's own Context.
func (l *Lease) Transfer(ctx context.Context) (ticket Handle, err error) {
	err = l.giveUpBy(ctx, byTransfer, func(ctx context.Context) error {
		ticket, err = l.client.Transfer(ctx, l.handle)
		return err
	})
	return ticket, err
}

// Detach stops believing and renewing, and leaves the lease to whoever has the handle.
func (l *Lease) Detach() Handle {
	_, _ = l.giveUp(byDetach, nil) // It fails only if the lease is detached already.
	return l.handle
}

// giveUpBy ends the local validity, and then makes the call. Ending it cancels the lease's context.
// If ctx comes from that, the call would cancel itself, so it keeps only the deadline.
func (l *Lease) giveUpBy(ctx context.Context, way disposal, call func(context.Context) error) (err error) {
	hadEnded, ended := ctx.Err() != nil, make(chan struct{})
	defer close(ended)
	earlierTransfer, err := l.giveUp(way, ended)
	if err != nil {
		return err
	}
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if way != byRelease {
			l.mayRetry = err != nil && !isLoss(err)
		}
		if way == byHandOff && errors.Is(err, ErrRevoked) {
			l.handOffs = 0 // Nobody has adopted it, and nobody can.
		} else if way == byHandOff && err != nil && !errors.Is(err, ErrUnknown) {
			l.handOffs--
		}
	}()
	if !hadEnded && ctx.Err() != nil {
		deadline, ok := ctx.Deadline()
		if ctx = context.Background(); ok {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline)
			defer cancel()
		}
	}
	if earlierTransfer != nil && !isClosed(earlierTransfer) {
		select {
		case <-earlierTransfer:
		case <-ctx.Done():
			return &Error{Code: ErrNotExecuted, Message: "nothing was done: a transfer of the lease is under way"}
		}
	}
	l.mu.Lock()
	mayRetry := l.mayRetry
	l.mu.Unlock()
	if way == byRelease && mayRetry {
		return &Error{Code: ErrInvalid, Message: "nothing was done: the lease is kept for its successor; use its handle"}
	}
	return call(ctx)
}

// giveUp ends the local validity and the renewals, and returns the end of the transfer that the
// caller must not overtake, if any. It fails if the lease has an heir, who may be believing or about
// to adopt it. Only a hand-off may be repeated.
func (l *Lease) giveUp(way disposal, ended chan struct{}) (<-chan struct{}, error) {
	if l.upkeep != nil {
		defer l.client.session.post(l.upkeep.plan)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.detached {
		return nil, &Error{Code: ErrInvalid, Message: "nothing was done: the lease was detached; use its handle"}
	}
	if l.handOffs > 0 && (way == byRelease || way == byTransfer) {
		return nil, &Error{Code: ErrInvalid, Message: "nothing was done: the lease was handed off; use its handle"}
	}
	earlierTransfer := l.transfer
	switch way {
	case byTransfer:
		l.transfer = ended
	case byHandOff:
		l.handOffs++
	case byDetach:
		l.detached = true
	}
	now := Now()
	l.review(now)
	l.end(GivenUp, now)
	return earlierTransfer, nil
}

func (l *Lease) end(how Standing, now Instant) {
	if how == GivenUp && l.fence != nil {
		l.fence.lower()
		l.fence = nil
	}
	l.ending = how
	l.troubled.Store(true)
	l.setUntil(least(l.SafeUntil(), now))
	if how == Lost {
		l.endSpell(causeLost)
	} else {
		l.endSpell(causeGivenUp)
	}
}

// review returns the standing, and ends the spell unless that is Held.
func (l *Lease) review(now Instant) Standing {
	if l.isHeld(now) {
		return Held
	}
	if l.ending == "" && l.revoked && now >= l.SafeUntil() {
		l.end(Lost, now)
	}
	switch {
	case l.cause != nil:
	case l.revoked:
		l.endSpell(causeRevoked)
	case isClosed(l.client.open.Done()):
		l.trouble = TroubleNotRenewed
		l.endSpell(causeClosed)
	default:
		l.trouble = l.whyUnrenewed(now)
		l.endSpell(causeInDoubt)
	}
	if l.ending != "" {
		return l.ending
	}
	if now < l.SafeUntil() {
		return InDoubt
	}
	return Lapsed
}

func (l *Lease) endSpell(cause error) {
	if l.cause != nil {
		return
	}
	l.cause = cause
	if present := l.spell.Load(); present != nil {
		present.cancel(cause)
		l.client.sentry.forget(present)
	}
}
