package tidelock

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// waitForMany queues so many waiters, with tokens from 1 up, and gives the polls that come out.
func (c *byHand) waitForMany(count int) (polls []sentWrite) {
	for i := 0; i < count; i++ {
		name := fmt.Sprint(i)
		later(func() (*Lease, error) { return c.Acquire(ctx, name, long) })
	}
	for joined := 0; joined < count || len(polls) < maxPolls; {
		if sent := c.next(); sent.urgent {
			polls = append(polls, sent)
		} else {
			joined++
			c.answer(sent, queued{Waiter: Token(joined)})
		}
	}
	eventually(c.t, func() bool {
		c.session.mu.Lock()
		defer c.session.mu.Unlock()
		return len(c.session.waiters) == count
	})
	time.Sleep(2 * pollInterval) // Any poll beyond the limit would show by now.
	return polls
}

func TestManyWaitsLeaveRoomForARenewalAnOrdinaryCallAndAnOffer(t *testing.T) {
	c := answeringByHand(t)
	polls := c.waitForMany(maxPolls + 8)
	equal(t, len(polls), maxPolls)
	c.awaitQueues(0, 0)
	c.renewDetached(1)
	equal(t, c.next().Operation, operation(renew{Lease: Handle{Token: 1}}))
	c.revoke()
	equal(t, c.next().urgent, false)

	c.session.mu.Lock()
	for waiter := range c.session.waiters {
		c.session.onNotice(offerNotice{waiter})
	}
	c.session.mu.Unlock()
	for i := 0; i < 8; i++ {
		equal(t, c.next().urgent, true)
	}
}

func TestThePollsOfManyWaitsAreOrdinaryOnlyOverTheRate(t *testing.T) {
	c := answeringByHand(t)
	polls := c.waitForMany(maxPolls + 2)
	c.answer(polls[0], queued{Waiter: 1})
	equal(t, c.next().urgent, true)

	c.session.mu.Lock()
	c.session.dispatcher.lastRefusal = &refusal{reason: deferredOverRate, at: Now().Add(time.Hour)}
	c.session.mu.Unlock()
	c.answer(polls[1], queued{Waiter: 1})
	equal(t, c.next().urgent, false)
}

// The waiter's confirm is answered only after both of its timeouts and the TTL, and its renewal at once.
func TestAnOfferThatWasWonAsAnOutageBeganIsRenewedAndKept(t *testing.T) {
	c := answeringByHand(t)
	c.session.config.ResolveFor = time.Millisecond
	const ttl = time.Second
	acquired := later(func() (*Lease, error) { return c.Acquire(ctx, "a", Options{TTL: ttl, ManualRenewal: true}) })
	c.answer(c.next(), queued{Waiter: 5})
	c.next()
	c.endRetries()
	resolving := c.next()
	equal(t, resolving.Operation, operation(resolve{}))
	time.Sleep(ttl)
	c.answer(resolving, granted{Token: 6, TTL: ttl})

	renewal := c.next()
	sent := Now()
	equal(t, renewal.Operation.(renew).Lease.Token, Token(6))
	c.answer(renewal, renewed{TTL: time.Hour})
	lease := must(acquired())
	equal(t, lease.Safe() && lease.SafeUntil() <= validityEnd(sent, time.Hour), true)
}

func TestAnOfferIsKeptThoughASecondOutageMeetsItsRenewal(t *testing.T) {
	c := answeringByHand(t)
	c.session.config.ResolveFor = time.Millisecond
	const ttl = 100 * time.Millisecond
	acquired := later(func() (*Lease, error) { return c.Acquire(ctx, "a", Options{TTL: ttl, ManualRenewal: true}) })
	c.answer(c.next(), queued{Waiter: 5})
	offer := c.next()
	time.Sleep(ttl)
	c.answer(offer, granted{Token: 6, TTL: ttl})
	c.next()
	c.endRetries()
	resolving := c.next()
	time.Sleep(ttl)
	c.answer(resolving, renewed{TTL: ttl})

	renewal := c.next()
	equal(t, renewal.Operation.(renew).Lease.Token, Token(6))
	c.answer(renewal, renewed{TTL: time.Hour})
	equal(t, must(acquired()).Safe(), true)
}

func TestOneClientsWaitsForANameAreServedInOrder(t *testing.T) {
	c := connect(t, patient(t))
	held := must(c.Acquire(ctx, t.Name(), long))
	offers := make(chan *Lease)
	wait := func(ctx context.Context, value string, position int) {
		go func() {
			lease, _ := c.Acquire(ctx, t.Name(), Options{TTL: time.Hour, Value: value})
			offers <- lease
		}()
		eventually(t, func() bool {
			c.rivals.mu.Lock()
			defer c.rivals.mu.Unlock()
			return c.rivals.queues[t.Name()] != nil && c.rivals.queues[t.Name()].Len() == position
		})
	}
	impatient, cancel := context.WithCancel(ctx)
	wait(impatient, "leaves", 1)
	for i := 0; i < 5; i++ {
		wait(ctx, fmt.Sprint(i), i+2)
	}
	cancel()
	equal(t, <-offers == nil, true)
	for i := 0; i < 5; i++ {
		failsAs(t, held.Release(ctx), nil)
		held = <-offers
		equal(t, must(c.Get(ctx, t.Name())).Holders[0].Value, fmt.Sprint(i))
	}
	equal(t, len(locked(&c.rivals.mu, &c.rivals.queues)), 0)
}
