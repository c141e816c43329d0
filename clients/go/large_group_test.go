package tidelock

import "testing"

// holdJoined gives leases with the tokens from 1 on, which the service has in their seats.
func (c *byHand) holdJoined(count int) (leases []*Lease) {
	for len(leases) < count {
		leases = append(leases, c.hold(Token(len(leases)+1))...)
		c.session.do(func() {
			s := &leases[len(leases)-1].upkeep.seat
			s.group.unfreshen(s)
			s.joined, s.group.who = true, c.session.identity
		})
	}
	return leases
}

func TestOneLeaseAsksWhyALargeGroupWasNotKept(t *testing.T) {
	c := keepingAlive(t)
	leases := c.holdJoined(100)
	out := func() int { return c.session.window.hurried.Len() }
	c.answer(c.fallDue(leases...), keptAlive{})
	equal(t, inLoop(c.Client, out), 1)
	c.answer(c.next(), failed{Reason: failedGone})
	equal(t, inLoop(c.Client, out), 99)
}

func TestALeaseLeavesASparseGroupAndJoinsAnEarlierOne(t *testing.T) {
	c := keepingAlive(t)
	leases := c.holdJoined(seatsInGroup + 1)
	last := leases[seatsInGroup]
	leases[7].Detach()
	c.answer(c.fallDue(last), keptAlive{Kept: seats(0), Sum: seatsInGroup + 1})
	asked := c.fallDue(last).keepAlive
	equal(t, []any{asked.Group, asked.Joins}, []any{uint32(0), []join{{7, last.handle}}})
}

func TestALeaseThatAsksForItsGroupMayEndWhileAKeepAliveIsOut(t *testing.T) {
	c := keepingAlive(t)
	leases := c.holdJoined(100)
	c.answer(c.fallDue(leases...), keptAlive{})
	scout, again := c.next(), c.fallDue(leases[1:]...)
	c.answer(scout, failed{Reason: failedGone})
	c.answer(again, keptAlive{})
	equal(t, inLoop(c.Client, c.session.window.hurried.Len), 99)
}
