package tidelock

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// A byHand is a client that has registered, and whose calls get only the answers that a test gives.
type byHand struct {
	*Client
	t         *testing.T
	hasGroups bool
	newest    uint64 // The last call that the test has seen.
}

type sentWrite struct {
	write
	id        uint64
	urgent    bool
	keepAlive keepAlive // Zero for any other request.
}

// answeringByHand plays a cluster that has no room for groups, so each lease and waiter sends its own
// calls.
func answeringByHand(t *testing.T) *byHand {
	c := &byHand{Client: connect(t, patient(t)), t: t}
	must(c.Revoke(ctx, "nothing", 0))
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	c.session.window.pausedUntil = Now().Add(time.Hour) // So it sends batches, and no stream.
	c.session.dispatcher.send, c.newest = func(netip.AddrPort, []byte) {}, c.session.dispatcher.lastCall
	return c
}

// next waits for a call that the test has not seen.
func (c *byHand) next() (sent sentWrite) {
	c.t.Helper()
	c.newest++
	eventually(c.t, func() bool {
		c.session.mu.Lock()
		defer c.session.mu.Unlock()
		pending := c.session.dispatcher.find(c.newest)
		if pending != nil {
			message := decodeEach[toFrontend](pending.message)[0].(call)
			body := decodeEach[request]([]byte(message.Body))[0]
			sent = sentWrite{id: message.ID, urgent: message.Urgent}
			sent.write, _ = body.(write) // Zero for any other request.
			sent.keepAlive, _ = body.(keepAlive)
		}
		return pending != nil
	})
	if sent.keepAlive.Beat != 0 && !c.hasGroups {
		c.answer(sent, failed{Reason: failedFull})
		return c.next()
	}
	return sent
}

func (c *byHand) answer(to sentWrite, r result) {
	c.session.do(func() { c.session.dispatcher.remove(to.id).onAnswer(r) })
}

// endRetries is as when RetryFor has passed for the only request that is out.
func (c *byHand) endRetries() {
	c.session.do(func() { c.session.expire(c.session.window.outIn(stageSent)[0]) })
}

// fillQueue adds maxQueued requests to those that wait. The race detector allows too few goroutines.
func (c *byHand) fillQueue(newTask func(i int) *task) {
	c.session.do(func() {
		for i := 0; i < maxQueued; i++ {
			c.session.submit(newTask(i))
		}
	})
}

// awaitQueues waits until so many urgent and ordinary requests wait, and checks that none has left.
func (c *byHand) awaitQueues(urgent, ordinary int) {
	c.t.Helper()
	w := &c.session.window
	eventually(c.t, func() bool {
		return inLoop(c.Client, func() bool { return w.urgent.Len() == urgent && w.waiting() == ordinary })
	})
	equal(c.t, locked(&c.session.mu, &c.session.dispatcher.lastCall), c.newest)
}

func (c *byHand) revoke() { later(func() (Revocation, error) { return c.Revoke(ctx, "a", 0) }) }

func (c *byHand) renewDetached(token Token) {
	later(func() (Instant, error) { return c.Renew(ctx, Handle{Token: token}, 0) })
}

// leaseDueIn gives a lease whose renewal is manual.
func (c *byHand) leaseDueIn(d time.Duration) *Lease {
	return c.newLease(Handle{}, time.Hour, Now().Add(50*time.Minute+d), false)
}

func renewLater(lease *Lease, ttl time.Duration) func() (Instant, error) {
	return later(func() (Instant, error) { err := lease.Renew(ctx, ttl); return lease.SafeUntil(), err })
}

func TestOrdinaryRequestsWaitForTheBatchThatIsOutAndThenLeaveTogether(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	first := c.next()
	c.session.do(func() { c.session.giveBack(make([]Handle, 129)) })
	c.awaitQueues(0, 129)
	c.answer(first, Revocation{})
	for i := 0; i < 128; i++ {
		equal(t, c.next().urgent, false)
	}
	c.awaitQueues(0, 1)
}

func TestALittleUpkeepLeavesBesideTheBatchAndTheRestTakesTurnsWithEarlierRequests(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	first := c.next()
	c.revoke()
	c.awaitQueues(0, 1)
	c.session.do(func() {
		for i := 0; i < maxBeside+2; i++ {
			c.session.submit(newWrite(handOff{}))
		}
	})
	for i := 0; i < maxBeside; i++ {
		sent := c.next()
		equal(t, [2]any{sent.Operation, sent.urgent}, [2]any{handOff{}, false})
	}
	c.revoke()
	c.awaitQueues(0, 4)
	c.answer(first, Revocation{})
	for _, handsOff := range []bool{false, true, true, false} {
		equal(t, c.next().Operation == handOff{}, handsOff)
	}
}

func TestTheQueueCountsACommitOnceAndItsLastWritePassesOtherCommitsParts(t *testing.T) {
	var w window
	for i := 0; i < 600*70; i++ {
		equal(t, w.enter(newWrite(recordWrite{"jobs", stagePart{Index: uint8(i % 70)}})), true)
	}
	finish := newWrite(recordWrite{"jobs", finishCommit{Parts: 70}})
	w.enter(finish)
	equal(t, w.firstOrdinary(), finish)
	for _, waiting := range w.all() {
		w.leave(waiting)
	}
	equal(t, w.laterParts, 0)
}

func TestBatchesOfCostlyWritesGrowOnlyWhileTheRateKeepsUp(t *testing.T) {
	c := answeringByHand(t)
	answerBatches := func(waiting int, sizes ...int) {
		c.revoke()
		batch := []sentWrite{c.next()}
		for i := 0; i < waiting; i++ {
			c.revoke()
		}
		for _, size := range append(sizes, 0) {
			c.awaitQueues(0, waiting)
			for _, sent := range batch {
				c.answer(sent, Revocation{})
			}
			for batch = nil; len(batch) < size; waiting-- {
				batch = append(batch, c.next())
			}
		}
		equal(t, locked(&c.session.mu, &c.session.window.taken), 0)
	}
	answerBatches(62, 6, 12, 22, 22)
	c.session.mu.Lock()
	c.session.dispatcher.lastRefusal = &refusal{deferredOverRate, Now().Add(time.Hour)}
	c.session.mu.Unlock()
	answerBatches(18, 6, 6, 6)
}

func TestAConfirmAndADueRenewalOvertakeTheBatch(t *testing.T) {
	c := answeringByHand(t)
	later(func() (*Lease, error) { return c.Acquire(ctx, "a", long) })
	c.answer(c.next(), queued{Waiter: 5})
	equal(t, c.next().urgent, true)
	c.revoke()
	equal(t, c.next().urgent, false)
	renewLater(c.leaseDueIn(0), 0)
	equal(t, c.next().urgent, true)
	c.newLease(Handle{Token: 1}, time.Hour, Now().Add(30*time.Minute), true)
	equal(t, c.next().urgent, true)
}

func TestWaitingRenewalsShareARequestThatIsSentAfterAllWereAskedFor(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	batch, lease := c.next(), c.leaseDueIn(time.Minute)
	impatient, cancel := context.WithCancel(ctx)
	abandoned := later(func() (Instant, error) { return 0, lease.Renew(impatient, 0) })
	c.awaitQueues(0, 1)
	first, second := renewLater(lease, 0), renewLater(lease, 0)
	time.Sleep(time.Second)
	cancel()
	failsAs(t, errOf(abandoned()), ErrNotExecuted)
	time.Sleep(time.Second)
	c.awaitQueues(0, 1)

	asked := Now()
	c.answer(batch, Revocation{})
	c.answer(c.next(), renewed{time.Hour})
	equal(t, least(must(first()), must(second())) >= validityEnd(asked, time.Hour), true)
}

func TestARenewalDoesNotShareARequestThatIsOut(t *testing.T) {
	c := answeringByHand(t)
	c.renewDetached(1)
	first := c.next()
	c.renewDetached(1)
	equal(t, c.next().Number, first.Number+1)
}

func TestOneRenewalOfALeaseIsPromotedWhenItFallsDue(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.next()
	lease := c.leaseDueIn(100 * time.Millisecond)
	renewLater(lease, 0)
	equal(t, c.next().urgent, true)
	renewLater(lease, time.Minute)
	c.awaitQueues(0, 1)
}

func TestALaterRenewalFallsDueOnlyWhenNoUrgentOneOfItsLeaseIsOut(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.next()
	c.renewDetached(1) // Of another lease, and never answered.
	c.next()
	lease := c.newLease(Handle{}, 600*time.Millisecond, Now(), false)
	renewLater(lease, 0)
	urgent := c.next()
	renewLater(lease, time.Minute)
	renewLater(lease, 2*time.Minute)
	for waiting := 2; waiting > 0; waiting-- {
		time.Sleep(500 * time.Millisecond)
		c.awaitQueues(0, waiting)
		c.answer(urgent, renewed{})
		urgent = c.next()
		equal(t, urgent.urgent, true)
	}
}

func TestALaterRenewalFallsDueWhenTheUrgentOneFails(t *testing.T) {
	for _, behindABatch := range []bool{true, false} {
		c := answeringByHand(t)
		lease := c.leaseDueIn(-time.Second)
		renewLater(lease, 0)
		equal(t, c.next().urgent, true)
		c.endRetries()
		resolving := c.next()
		var ordinary sentWrite
		if behindABatch {
			c.revoke()
			ordinary = c.next()
			renewLater(lease, 0)
			c.awaitQueues(0, 1)
		} else {
			renewLater(lease, 0)
			equal(t, c.next().urgent, false)
		}
		c.answer(resolving, notExecuted{})
		due := c.next()
		equal(t, due.urgent, true)
		if c.answer(due, renewed{}); behindABatch {
			c.answer(ordinary, Revocation{})
		}
	}
}

func TestADueRenewalPromotesTheRequestThatItShares(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.next()
	renewLater(c.leaseDueIn(10*time.Minute), 0)
	c.awaitQueues(0, 1)
	c.renewDetached(0)
	equal(t, c.next().urgent, true)
	c.awaitQueues(0, 0)
}

func TestAPromotedRequestIsStillOut(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.next()
	c.session.do(c.session.promoteBatch)
	promoted := c.next()
	c.revoke()
	c.awaitQueues(0, 1)
	c.answer(promoted, Revocation{})
	equal(t, c.next().Number, promoted.Number+1)
}

func TestAWriteThatIsBeingResolvedIsStillOut(t *testing.T) {
	c := answeringByHand(t)
	impatient, cancel := context.WithCancel(ctx)
	later(func() (Revocation, error) { return c.Revoke(impatient, "a", 0) })
	c.next()
	cancel()
	resolving := c.next()
	c.revoke()
	c.awaitQueues(0, 1)
	c.answer(resolving, notExecuted{})
	equal(t, c.next().Number, resolving.Number+1)
}

func TestTheBatchIsPromotedWhenAnUrgentWriteNeedsItsNumbers(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	stuck := c.next()
	for token := Token(1); token < maxInFlight; token++ {
		c.renewDetached(token)
		c.answer(c.next(), renewed{})
	}
	c.renewDetached(maxInFlight)
	again := c.next()
	equal(t, []any{again.write, again.urgent}, []any{stuck.write, true})
	c.awaitQueues(1, 0)
	c.answer(again, Revocation{})
	equal(t, c.next().Number, stuck.Number+maxInFlight)
}

func TestAnUrgentWriteThatFoundNoRoomPromotesTheBatchAndWaits(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	older := c.next()
	c.renewDetached(1)
	newer := c.next()
	c.answer(newer, failed{Reason: failedTooManyInFlight})
	again := c.next()
	equal(t, []any{again.write, again.urgent}, []any{older.write, true})
	time.Sleep(100 * time.Millisecond)
	c.awaitQueues(0, 0)

	c.answer(again, Revocation{})
	newer.Acknowledged = older.Number
	equal(t, c.next().write, newer.write)
}

func TestTheOldestFewUrgentWritesThatFoundNoRoomGoTogetherAndAheadOfTheNextBatch(t *testing.T) {
	c := answeringByHand(t)
	var sent []sentWrite
	for i := 0; i < maxResumed+2; i++ {
		c.renewDetached(Token(1 + i))
		sent = append(sent, c.next())
	}
	for _, later := range sent[1:] {
		c.answer(later, failed{Reason: failedTooManyInFlight})
	}
	equal(t, locked(&c.session.mu, &c.session.inStage[stageRefused]), maxResumed+1)
	c.revoke()
	c.awaitQueues(0, 1)

	c.answer(sent[0], failed{Reason: failedGone})
	for i := 0; i < maxResumed; i++ {
		again := c.next()
		equal(t, []any{again.Number <= sent[maxResumed].Number, again.Acknowledged}, []any{true, sent[0].Number})
	}
	c.awaitQueues(0, 1)
}

func TestARefreshIsUrgent(t *testing.T) {
	c := answeringByHand(t)
	c.session.do(func() { c.session.keyChangedAt = c.session.now })
	c.revoke()
	refresh := c.next()
	equal(t, []any{refresh.Operation, refresh.urgent}, []any{resolve{}, true})
}

func TestTheRegistrationThatARenewalBeginsIsUrgent(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.answer(c.next(), failed{Reason: failedUnknownClient})
	eventually(t, func() bool { return identityOf(c.Client) == nil })
	c.renewDetached(1)
	registration := c.next()
	equal(t, []any{registration.write, registration.urgent}, []any{write{}, true})
}

func TestTheRegistrationThatAnAdoptionWaitsForBecomesUrgent(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.answer(c.next(), failed{Reason: failedUnknownClient})
	eventually(t, func() bool { return identityOf(c.Client) == nil })
	c.revoke()
	equal(t, c.next().urgent, false)
	go c.Adopt(ctx, Handle{1, 2}.Saved(), Options{})
	registration := c.next()
	equal(t, []any{registration.write, registration.urgent}, []any{write{}, true})
}

func TestALateGrantIsRenewedBeforeItIsHandedOver(t *testing.T) {
	c := answeringByHand(t)
	acquired := later(func() ([]*Lease, error) { return c.TryAcquireAll(ctx, []string{"a", "b"}, Options{}) })
	asked := c.next()
	time.Sleep(100 * time.Millisecond)
	c.answer(asked, grantedAll{[]Token{1, 2}, 100 * time.Millisecond})
	for range "ab" {
		renewal := c.next()
		equal(t, renewal.urgent, true)
		c.answer(renewal, renewed{time.Hour})
	}
	for _, lease := range must(acquired()) {
		equal(t, lease.Standing(), Held)
	}
}

func TestAPromptGrantCostsNoRenewal(t *testing.T) {
	c := answeringByHand(t)
	acquired := later(func() (*Lease, error) { return c.TryAcquire(ctx, "a", Options{}) })
	c.answer(c.next(), granted{1, time.Hour})
	must(acquired())
	c.awaitQueues(0, 0)
}

func TestAFullBacklogRefusesAtOnceButOnlyItsOwnKind(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.next()
	c.fillQueue(func(int) *task { return newRead(get{Name: "a"}) })
	began := Now()
	failsAs(t, errOf(c.Get(ctx, "a")), ErrNotExecuted)
	equal(t, Now().Sub(began) < c.session.config.RetryFor, true)
	c.renewDetached(1)
	equal(t, c.next().urgent, true)
}

func TestATimeoutNamesTheReasonForWhichTheCallWasDeferred(t *testing.T) {
	for reason, cause := range map[deferralReason]string{deferredInProgress: "no answer in time",
		deferredOverloaded: "overloaded", deferredOverRate: "over its rate"} {
		c := answeringByHand(t)
		c.revoke()
		id, now := c.next().id, Now()
		c.session.mu.Lock()
		c.session.dispatcher.advance(now)
		c.session.dispatcher.onDeferral(deferral{Call: id, Reason: reason}, now, now)
		c.session.mu.Unlock()
		impatient, cancel := context.WithTimeout(ctx, time.Millisecond)
		if err := errOf(c.Get(impatient, "a")); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
		cancel()
	}
}

func TestAReleaseWaitsThoughTheBacklogIsFull(t *testing.T) {
	c := answeringByHand(t)
	c.revoke()
	c.next()
	c.fillQueue(func(int) *task { return newRead(get{Name: "a"}) })
	c.session.do(func() { c.session.giveBack([]Handle{{}}) })
	c.awaitQueues(0, maxQueued+1)
}

func TestABatchKeepsWithinTheFrontendsCreditAndAlwaysHasOneRequest(t *testing.T) {
	c := answeringByHand(t)
	c.session.do(func() {
		c.session.dispatcher.credit.Calls = 2
		c.session.giveBack(make([]Handle, 5))
	})
	first, second := c.next(), c.next()
	c.awaitQueues(0, 3)
	c.session.do(func() {
		c.session.dispatcher.credit.Calls = 1
		c.session.submit(newWrite(handOff{}))
	})
	c.next()
	c.answer(first, released{})
	c.answer(second, released{})
	c.next()
	c.awaitQueues(0, 2)
}
