package tidelock

import (
	"testing"
	"time"
)

func TestAGrantWithAnOldTokenIsGivenBackAndEndsTheWait(t *testing.T) {
	c := answeringByHand(t)
	first := later(func() (*Lease, error) { return c.TryAcquire(ctx, "a", long) })
	c.answer(c.next(), granted{9, time.Hour})
	must(first())

	second := later(func() (*Lease, error) { return c.Acquire(ctx, "b", long) })
	asked := c.next()
	c.answer(asked, granted{9, time.Hour})
	failsAs(t, errOf(second()), ErrStaleGrant)
	equal[operation](t, c.next().Operation, release{Handle{9, asked.Operation.(acquire).Secret}})
}

func TestAfterAStaleGrantAHigherTokenIsGivenBackToo(t *testing.T) {
	c := answeringByHand(t)
	grant := func(token Token) error {
		call := later(func() (*Lease, error) { return c.TryAcquire(ctx, "a", long) })
		c.answer(c.next(), granted{token, time.Hour})
		return errOf(call())
	}
	equal(t, grant(9) == nil, true)
	for _, token := range []Token{9, 10} {
		failsAs(t, grant(token), ErrStaleGrant)
		givenBack := c.next()
		equal(t, givenBack.Operation.(release).Handle.Token, token)
		c.answer(givenBack, released{})
	}
}

func TestAGrantThatALaterOneOvertookIsBelieved(t *testing.T) {
	c := answeringByHand(t)
	waiter := later(func() (*Lease, error) { return c.Acquire(ctx, "a", long) })
	c.answer(c.next(), queued{5, 0})
	poll := c.next()
	other := later(func() (*Lease, error) { return c.TryAcquire(ctx, "b", long) })
	c.answer(c.next(), granted{7, time.Hour})
	must(other())
	c.answer(poll, granted{6, time.Hour})
	equal(t, must(waiter()).Safe(), true)
}

func TestALeasesRenewalPassesAFullQueueOfLaterDeadlines(t *testing.T) {
	c := answeringByHand(t)
	c.session.do(func() { c.session.window.taken += maxInFlight })
	c.fillQueue(func(i int) *task { return newRenewal(Handle{Token: Token(8 + i)}, 0, longAgo, Now().Add(time.Hour)) })
	c.newLease(Handle{Token: 7}, time.Hour, Now().Add(time.Hour/2), true)
	c.hasGroups = true
	c.answer(c.next(), failed{Reason: failedFull})
	c.awaitQueues(maxQueued+1, 0)
	c.session.do(func() { c.session.window.taken-- })
	equal[operation](t, c.next().Operation, renew{Lease: Handle{Token: 7}})
}
