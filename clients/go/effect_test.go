package tidelock

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestAnAdoptionWhoseFirstAnswerIsLostForLongKeepsItsLease(t *testing.T) {
	old, config := connect(t, patient(t)), patient(t)
	c, network := behindRelay(t, config)
	lease := must(old.Acquire(ctx, t.Name(), forAnHour))
	failsAs(t, lease.HandOff(ctx), nil)
	watch := must(old.Watch(ctx, t.Name()))
	network.loseAnswers.Store(true)
	adopted := later(func() (*Lease, error) { return c.Adopt(ctx, lease.Handle(), Options{}) })
	must(watch.Next(ctx))
	c.session.do(func() { // Both RetryFor and ResolveFor pass.
		for _, write := range c.session.window.all() {
			for write.expiresAt != never {
				c.session.expire(write)
			}
		}
	})
	network.loseAnswers.Store(false)
	failsAs(t, errOf(adopted()), nil)
}

func TestAPreemptorThatJoinsTheQueueAgainRevokesNobody(t *testing.T) {
	runner, first, second := connect(t, patient(t)), connect(t, patient(t)), connect(t, patient(t))
	victim := must(runner.Acquire(ctx, t.Name(), forAnHour))
	sooner := later(func() (*Lease, error) { return first.Preempt(ctx, t.Name(), 0, forAnHour) })
	awaitCounts(t, runner, 1, 1)
	last := later(func() (*Lease, error) { return second.Preempt(ctx, t.Name(), 0, forAnHour) })
	awaitCounts(t, runner, 1, 2)
	failsAs(t, victim.Release(ctx), nil)
	won := must(sooner())
	endWaiterOf(t, second)
	awaitCounts(t, runner, 1, 1)
	failsAs(t, won.Renew(ctx, 0), nil)
	failsAs(t, won.Release(ctx), nil)
	must(last())
}

func endWaiterOf(t *testing.T, c *Client) {
	var joined Handle
	eventually(t, func() bool {
		c.session.do(func() {
			for _, p := range c.session.waiters {
				joined = p.handle
			}
		})
		return joined != Handle{}
	})
	failsAs(t, c.Release(ctx, joined), nil)
}

func TestAPreemptorThatJoinsTheQueueAgainIsStillFirst(t *testing.T) {
	runner, preemptor, waiter := connect(t, patient(t)), connect(t, patient(t)), connect(t, patient(t))
	victim := must(runner.Acquire(ctx, t.Name(), forAnHour))
	briefly := func(lease *Lease, err error) (Token, error) {
		if err != nil {
			return 0, err
		}
		return lease.Token(), lease.Release(ctx)
	}
	waited := later(func() (Token, error) { return briefly(waiter.Acquire(ctx, t.Name(), forAnHour)) })
	preempted := later(func() (Token, error) { return briefly(preemptor.Preempt(ctx, t.Name(), 0, forAnHour)) })
	awaitCounts(t, runner, 1, 2)
	endWaiterOf(t, preemptor)
	awaitCounts(t, runner, 1, 2)
	failsAs(t, victim.Release(ctx), nil)
	equal(t, must(preempted()) < must(waited()), true)
}

func TestAPreemptorOutwaitsItsClientsCancelledWait(t *testing.T) {
	runner := connect(t, patient(t))
	c, network := behindRelay(t, patient(t))
	victim := must(runner.Acquire(ctx, t.Name(), forAnHour))
	impatient, cancel := context.WithCancel(ctx)
	waited := later(func() (*Lease, error) { return c.Acquire(impatient, t.Name(), forAnHour) })
	awaitCounts(t, runner, 1, 1)
	network.loseRequests.Store(true)
	cancel()
	equal(t, errOf(waited()) != nil, true)
	c.session.do(func() { // The waiter's release is held up, as if it had been lost.
		for _, write := range c.session.window.all() {
			if write.releases() {
				write.rested = true
				c.session.releaseAgain(write, failed{})
			}
		}
	})
	network.loseRequests.Store(false)
	preempted := later(func() (*Lease, error) { return c.Preempt(ctx, t.Name(), victim.Token(), forAnHour) })
	eventually(t, func() bool { return errors.Is(victim.Renew(ctx, 0), ErrRevoked) })
	failsAs(t, victim.Release(ctx), nil)
	must(preempted())
}

func TestARedemptionThatCameTooLateIsUnknown(t *testing.T) {
	other := connect(t, patient(t))
	c, network := behindRelay(t, patient(t))
	ticket := must(must(other.Acquire(ctx, t.Name(), forAnHour)).Transfer(ctx))
	network.loseAnswers.Store(true)
	redeemed := later(func() (*Lease, error) { return c.Redeem(ctx, ticket, Options{TTL: 100 * time.Millisecond}) })
	awaitCounts(t, other, 0, 0)
	network.loseAnswers.Store(false)
	failsAs(t, errOf(redeemed()), ErrUnknown)
}

func TestACancelledGangOfFreeNamesIsNeverBusy(t *testing.T) {
	c := connect(t, patient(t))
	for round := 0; round < 30; round++ {
		lease := must(c.Acquire(ctx, fmt.Sprint(t.Name(), round), forAnHour))
		names := make([]string, 200)
		for i := range names {
			names[i] = fmt.Sprint(t.Name(), round, "/", i)
		}
		impatient, cancel := context.WithTimeout(ctx, time.Duration(round*round)*50*time.Microsecond)
		equal(t, errors.Is(errOf(lease.AcquireGang(impatient, names)), ErrBusy), false)
		cancel()
		failsAs(t, lease.Release(ctx), nil)
	}
}

func TestAnAdoptersPollLeadsABacklog(t *testing.T) {
	var w window
	for i := 0; i < maxQueued; i++ {
		w.enter(newRead(get{}))
	}
	poll := newWrite(adopt{Handle{1, 2}, 2})
	equal(t, w.enter(newWrite(acquire{})), false)
	equal(t, w.enter(poll), true)
	w.noteCapacity(time.Minute, true, Now(), time.Second)
	equal(t, w.stale.Len(), maxQueued)
	equal(t, w.firstOrdinary(), poll)
}

func TestACancelledAdoptionsLastPollFallsDueBeforeItTimesOut(t *testing.T) {
	c := answeringByHand(t)
	impatient, cancel := context.WithCancel(ctx)
	adoption := later(func() (*Lease, error) { return c.Adopt(impatient, Handle{1, 2}.Saved(), Options{}) })
	c.answer(c.next(), adoptionPending{Ticket: 2, TTL: 24 * time.Hour, Remaining: 24 * time.Hour})
	cancel()
	failsAs(t, errOf(adoption()), ErrUnknown)
	equal(t, c.next().urgent, false)
	equal(t, inLoop(c.Client, func() bool {
		poll := c.session.window.all()[0]
		return poll.urgentAt < poll.expiresAt
	}), true)
}

func TestOverARateOnlyASoleAdoptersLatePollIsUrgent(t *testing.T) {
	c := answeringByHand(t)
	setRefusal := func(last *refusal) { c.session.do(func() { c.session.dispatcher.lastRefusal = last }) }
	poll := func(token Token) sentWrite {
		go c.Adopt(ctx, Handle{token, 2}.Saved(), Options{})
		c.answer(c.next(), adoptionPending{Ticket: token + 1, TTL: 30 * time.Millisecond, Remaining: time.Hour})
		return c.next()
	}
	setRefusal(&refusal{reason: deferredOverRate, at: Now().Add(time.Hour)})
	equal(t, poll(1).urgent, false)
	promoted := c.next()
	equal(t, promoted.urgent, true)
	c.answer(promoted, adoptionPending{Ticket: 2, TTL: time.Hour, Remaining: time.Hour})
	equal(t, poll(3).urgent, false)
	time.Sleep(100 * time.Millisecond)
	c.session.do(func() { equal(t, c.session.window.hurried.Len(), 0) })
	setRefusal(nil)
	equal(t, c.next().urgent, true)
}
