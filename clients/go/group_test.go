package tidelock

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"
)

func TestRenewalVectors(t *testing.T) {
	for millis, micros := range vectors("renewal") {
		ttl := must(time.ParseDuration(millis + "ms"))
		at := renewalTime(uint64(123*time.Millisecond), validityEnd(0, ttl), ttl)
		equal(t, fmt.Sprint(at.Sub(0).Microseconds()), micros)
	}
}

func seats(numbers ...uint8) mask {
	var named []*seat
	for _, number := range numbers {
		named = append(named, &seat{number: number})
	}
	return maskOf(named)
}

// keepingAlive is answeringByHand for a test that answers the keep-alives too.
func keepingAlive(t *testing.T) *byHand {
	c := answeringByHand(t)
	c.hasGroups = true
	return c
}

// hold gives leases that are not due for minutes.
func (c *byHand) hold(tokens ...Token) (leases []*Lease) {
	for _, token := range tokens {
		leases = append(leases, c.newLease(Handle{token, 1}, time.Hour, Now().Add(55*time.Minute), true))
	}
	return leases
}

// fallDue makes leases due together, and gives the next call.
func (c *byHand) fallDue(leases ...*Lease) sentWrite {
	c.session.do(func() {
		for _, lease := range leases {
			lease.upkeep.fallDueAt(c.session.now)
		}
	})
	return c.next()
}

func isRenewed(lease *Lease) bool { return lease.SafeUntil() > Now().Add(56*time.Minute) }

func TestOneKeepAliveRenewsAGroupAndValidityCountsFromItsFirstCopy(t *testing.T) {
	c := keepingAlive(t)
	leases := c.hold(10, 20)
	first := c.fallDue(leases[0]) // The other would be due before the next.
	sent := Now()
	equal(t, first.urgent, true)
	equal(t, first.keepAlive, keepAlive{identityOf(c.Client).Client, 1, 1, 0,
		[]join{{0, Handle{10, 1}}, {1, Handle{20, 1}}}, seats(0, 1), ""})
	time.Sleep(10 * time.Millisecond)
	c.answer(first, keptAlive{Kept: seats(0, 1), Sum: 30})
	for _, lease := range leases {
		equal(t, isRenewed(lease) && lease.SafeUntil() <= validityEnd(sent, time.Hour), true)
	}
	second := c.fallDue(leases...).keepAlive
	equal(t, []any{second.Beat, len(second.Joins), second.Leases}, []any{uint64(2), 0, seats(0, 1)})
}

func TestALargeKeepAliveThatGetsNoAnswerIsSplit(t *testing.T) {
	c := keepingAlive(t)
	var leases []*Lease
	for token := Token(1); token <= 20; token++ {
		leases = append(leases, c.hold(token)...)
	}
	equal(t, len(c.fallDue(leases...).keepAlive.Joins), 20)
	first := c.next()
	equal(t, len(first.keepAlive.Joins), fewJoins)
	c.answer(first, keptAlive{Kept: first.keepAlive.Leases, Sum: fewJoins * (fewJoins + 1) / 2})
	equal(t, len(c.next().keepAlive.Joins), 20-fewJoins)
}

func TestALeaseThatWasNotKeptAsksWhyAndJoinsAgain(t *testing.T) {
	c := keepingAlive(t)
	leases := c.hold(10, 20, 30)
	c.answer(c.fallDue(leases...), keptAlive{Kept: seats(0), Sum: 10})
	equal(t, []bool{isRenewed(leases[0]), isRenewed(leases[1]), isRenewed(leases[2])}, []bool{true, false, false})
	replies := map[Token]result{20: failed{Reason: failedRevoked}, 30: renewed{time.Hour}}
	for range replies {
		plain := c.next()
		c.answer(plain, replies[plain.Operation.(renew).Lease.Token])
	}
	equal(t, []any{leases[1].Standing(), isRenewed(leases[2])}, []any{InDoubt, true})
	again := c.fallDue(leases...).keepAlive
	equal(t, []any{again.Joins, again.Leases}, []any{[]join{{2, Handle{30, 1}}}, seats(0, 2)})
}

func TestAWrongSumOrAFailureIsNoGroundForValidity(t *testing.T) {
	for _, r := range []result{keptAlive{Kept: seats(0), Sum: 9}, failed{Reason: failedFull}} {
		c := keepingAlive(t)
		lease := c.hold(10)[0]
		c.answer(c.fallDue(lease), r)
		equal(t, isRenewed(lease), false)
		equal[operation](t, c.next().Operation, renew{Lease: lease.handle})
	}
}

func TestAnAnswerAboutASeatsLastOccupantRenewsNobody(t *testing.T) {
	c := keepingAlive(t)
	dropped := c.hold(10)[0]
	out := c.fallDue(dropped)
	dropped.Detach()
	next := c.hold(20)[0]
	c.answer(out, keptAlive{Kept: seats(0), Sum: 10})
	equal(t, []bool{dropped.Safe(), isRenewed(next)}, []bool{false, false})
	equal(t, c.fallDue(next).keepAlive.Joins, []join{{0, next.handle}})
}

func TestAKeepAliveThatNamesADroppedLeaseIsNotSentForEver(t *testing.T) {
	c := keepingAlive(t)
	c.session.do(func() { c.session.config.RetryFor = 50 * time.Millisecond })
	leases := c.hold(10, 20)
	c.fallDue(leases...)
	leases[0].Detach()
	equal(t, c.next().keepAlive.Leases, seats(1))
	equal(t, inLoop(c.Client, func() int { return len(c.session.dispatcher.calls) - c.session.dispatcher.ended }), 1)
}

func TestAKeepAliveIsWaitedForTwiceAsLongAsTheLastThatWasGivenUp(t *testing.T) {
	c := keepingAlive(t)
	c.session.do(func() { c.session.config.RetryFor = time.Minute })
	leases := c.hold(10, 20, 30, 40)
	c.fallDue(leases...)
	group := leases[0].upkeep.group
	dropAfter := func(lease *Lease, out time.Duration) {
		c.session.do(func() { group.sentAt = group.sentAt.Add(-out) })
		lease.Detach()
	}
	dropAfter(leases[0], time.Hour)
	c.next()
	dropAfter(leases[1], 65*time.Second)
	c.awaitQueues(0, 0) // There is no third yet.
	dropAfter(leases[2], time.Minute)
	equal(t, c.next().keepAlive.Leases, seats(3))
}

func TestADeniedKeepAliveIsRepeatedLaterAndDrawsNoPlainRenewals(t *testing.T) {
	c := keepingAlive(t)
	leases := c.hold(10, 20)
	c.answer(c.fallDue(leases...), failed{Reason: failedDenied})
	c.awaitQueues(0, 0)
	equal(t, isRenewed(leases[0]), false)
	equal(t, c.fallDue(leases[0]).keepAlive.Leases, seats(0, 1))
}

func TestSeatsJoinAgainUnderANewIdentity(t *testing.T) {
	c := keepingAlive(t)
	lease := c.hold(10)[0]
	c.answer(c.fallDue(lease), keptAlive{Kept: seats(0), Sum: 10})
	c.revoke()
	c.answer(c.next(), failed{Reason: failedUnknownClient})
	c.revoke()
	c.answer(c.next(), registered{77, time.Hour})
	c.next()
	again := c.fallDue(lease).keepAlive
	equal(t, []any{again.Client, again.Joins}, []any{uint64(77), []join{{0, lease.handle}}})
}

func TestAKeepAlivePassesAFullWindow(t *testing.T) {
	c := keepingAlive(t)
	c.session.do(func() { c.session.window.taken += maxInFlight })
	c.renewDetached(1)
	c.awaitQueues(1, 0)
	equal(t, c.fallDue(c.hold(10)...).keepAlive.Leases, seats(0))
}

func TestALeaseTakesTheLowestFreeSeatAndLeavesItWhenItEnds(t *testing.T) {
	c := answeringByHand(t)
	leases := c.hold(make([]Token, seatsInGroup+1)...)
	seatOf := func(lease *Lease) []int {
		return inLoop(c.Client, func() []int { return []int{lease.upkeep.group.index, int(lease.upkeep.number)} })
	}
	equal(t, seatOf(leases[seatsInGroup]), []int{2, 0})
	leases[7].Detach()
	equal(t, [][]int{seatOf(c.hold(1)[0]), seatOf(c.hold(2)[0])}, [][]int{{0, 7}, {2, 1}})
}

func TestALeaseWhoseKeepAliveIsRefusedRenewsAloneAndThenTriesAgain(t *testing.T) {
	c := keepingAlive(t)
	lease := c.hold(10)[0]
	c.answer(c.fallDue(lease), failed{Reason: failedFull})
	plain := c.next()
	equal[operation](t, plain.Operation, renew{Lease: lease.handle})
	c.answer(plain, renewed{time.Hour})
	equal(t, c.fallDue(lease).keepAlive.Joins, []join{{0, lease.handle}})
}

func TestNewLeasesDoNotAskToJoinAgainAfterARefusal(t *testing.T) {
	c := keepingAlive(t)
	leases := c.hold(make([]Token, 3*maxJoins)...)
	c.answer(c.next(), failed{Reason: failedFull})
	equal(t, inLoop(c.Client, func() int { return leases[0].upkeep.group.fresh }), 0)
}

func TestAWaiterIsKeptAliveAndConfirmsOnlyWhenCalledOrNotKept(t *testing.T) {
	c := keepingAlive(t)
	acquired := later(func() (*Lease, error) { return c.Acquire(ctx, "a", long) })
	c.answer(c.next(), queued{Waiter: 5})
	for _, called := range []mask{seats(), seats(0)} {
		sent := c.next()
		equal(t, []any{sent.keepAlive.Group, sent.keepAlive.Waiters}, []any{uint32(1), seats(0)})
		pause := time.Duration(len(called)) * time.Hour
		c.answer(sent, keptAlive{seats(0), called, 5, pause})
	}
	offer := c.next()
	equal(t, offer.Operation.(confirm).Waiter.Token, 5)
	c.answer(offer, queued{Waiter: 5})
	c.answer(c.next(), keptAlive{})
	c.answer(c.next(), granted{6, time.Hour})
	equal(t, must(acquired()).Token(), 6)
}

func TestAWaiterThatHearsNoAnswerSendsANewKeepAlive(t *testing.T) {
	c := keepingAlive(t)
	acquired := later(func() (*Lease, error) { return c.Acquire(ctx, "a", long) })
	c.answer(c.next(), queued{Waiter: 5})
	unanswered, again := c.next(), c.next()
	equal(t, []any{again.keepAlive.Beat, again.keepAlive.Waiters}, []any{unanswered.keepAlive.Beat + 1, seats(0)})
	c.answer(again, keptAlive{seats(0), seats(0), 5, time.Hour})
	c.answer(c.next(), granted{6, time.Hour})
	equal(t, must(acquired()).Token(), 6)
}

func TestManyLeasesNeedNoGoroutinesAndFewRequestsAndADroppedOneExpires(t *testing.T) {
	const count = 4 * seatsInGroup
	c, options := connect(t, patient(t)), Options{TTL: 5 * time.Second}
	dropped := must(c.TryAcquire(ctx, t.Name(), options))
	goroutines, leases := runtime.NumGoroutine(), []*Lease{}
	for len(leases) < count {
		var names []string
		for i := 0; i < 16; i++ {
			names = append(names, fmt.Sprint("go/many/", len(leases)+i))
		}
		leases = append(leases, must(c.TryAcquireAll(ctx, names, options))...)
	}
	for _, lease := range leases {
		_, cancel := context.WithCancel(lease.Context())
		defer cancel()
	}
	calls := locked(&c.session.mu, &c.session.dispatcher.lastCall)
	renewedAfter := validityEnd(Now(), options.TTL)
	for _, lease := range append(leases, dropped) {
		eventually(t, func() bool { return lease.SafeUntil() > renewedAfter })
	}
	equal(t, locked(&c.session.mu, &c.session.dispatcher.lastCall)-calls < count/4, true)
	equal(t, runtime.NumGoroutine() < goroutines+count/16, true)

	dropped.Detach()
	awaitCounts(t, c, 0, 0)
	equal(t, must(c.Validate(ctx, "go/many/0", leases[0].Token())).Current, true)
}
