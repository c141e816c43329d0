package tidelock

import (
	"fmt"
	"testing"
	"time"
)

// waitForMany puts so many waits in line, at places from 1 up, and gives the polls that come out.
func (c *byHand) waitForMany(count int) (polls []sentWrite) {
	for i := 0; i < count; i++ {
		name := fmt.Sprint(i)
		later(func() (*Lease, error) { return c.Acquire(ctx, name, long) })
	}
	for places := 0; places < count || len(polls) < maxConfirms; {
		if sent := c.next(); sent.urgent {
			polls = append(polls, sent)
		} else {
			places++
			c.answer(sent, queued{Place: Token(places)})
		}
	}
	time.Sleep(2 * pollInterval)
	return polls
}

func TestManyWaitsLeaveRoomForARenewalAnOrdinaryCallAndATurn(t *testing.T) {
	c := answeringByHand(t)
	polls := c.waitForMany(maxConfirms + 8)
	equal(t, len(polls), maxConfirms)
	c.awaitQueues(0, 0)
	c.renewDetached(1)
	equal(t, c.next().Operation, operation(renew{Lease: Handle{Token: 1}}))
	c.revoke()
	equal(t, c.next().urgent, false)

	c.session.mu.Lock()
	for _, turn := range c.session.waiters {
		nudge(turn)
	}
	c.session.mu.Unlock()
	for i := 0; i < 8; i++ {
		equal(t, c.next().urgent, true)
	}
}

func TestThePollsOfManyWaitsAreOrdinaryOnlyOverTheRate(t *testing.T) {
	c := answeringByHand(t)
	polls := c.waitForMany(maxConfirms + 2)
	c.answer(polls[0], queued{Place: 1})
	equal(t, c.next().urgent, true)

	c.session.mu.Lock()
	c.session.dispatcher.lastRefusal = &refusal{reason: deferredOverRate, at: Now().Add(time.Hour)}
	c.session.mu.Unlock()
	c.answer(polls[1], queued{Place: 1})
	equal(t, c.next().urgent, false)
}
