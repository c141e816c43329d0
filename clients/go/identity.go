package tidelock

import (
	"context"
	"fmt"
	"time"
)

// The part of a session that registers, numbers its writes, and acknowledges their results.

// A registration outlives the call that began it: a copy may yet be executed, and only copies with the
// same nonce get the same identity. It ends with that identity, whose numbers must not start again.
type registration struct {
	nonce     opaque
	firstSent Instant

	call    uint64 // Zero unless one is out.
	sponsor *task  // The write that the call is for, and that fails if the call does.
	urgent  bool
}

type identity struct {
	registered
	last, acknowledged uint64
	done               map[uint64]bool // The finished writes above acknowledged.
	lastSeen           Instant         // The service has heard from it at this time or later.
	holdsUntil         Instant         // The latest deadline of any lease that it was granted or renewed.
	brokenFloor        Token           // The tokenFloor of a write that got a stale grant, or zero.
	refreshing         bool
	hasStreamed        bool // Since the last refresh, so the service may keep many results.
}

// The last results of a stream count against a quota until a later request acknowledges them.
const refreshAfterAStream = 5 * time.Second

// A write under an identity that was evicted, for idleness or with its key, would end as unknown.
func (who *identity) mayBeEvicted(now, keyChangedAt Instant) bool {
	idle := now.Sub(who.lastSeen)
	return who.last == who.acknowledged &&
		(idle > who.IdleLimit/2 || who.lastSeen <= keyChangedAt || (who.hasStreamed && idle > refreshAfterAStream))
}

func (s *session) canNumber() bool {
	return s.identity != nil && !s.identity.refreshing && !s.identity.mayBeEvicted(s.now, s.keyChangedAt)
}

func (s *session) number(t *task) {
	s.identity.last++
	t.who, t.number, t.firstSent, t.tokenFloor = s.identity, s.identity.last, s.now, s.highestToken
	s.send(t)
}

// keepIdentity gets an identity for the writes that need one, and says when to look again. It also makes
// an identity last as long as its leases. A new one could take a second place in a semaphore, or be
// refused by the quota, and then nothing could be renewed.
func (s *session) keepIdentity() Instant {
	who, needed := s.identity, s.inStage[stageUnnumbered] > 0
	holds := who != nil && (s.now < who.holdsUntil || who.hasStreamed)
	switch {
	case who != nil && (needed || holds) && who.mayBeEvicted(s.now, s.keyChangedAt):
		s.refresh(who)
	case needed && who == nil:
		s.register(sponsorAmong(s.window.outIn(stageUnnumbered)))
	case needed && s.canNumber():
		for _, t := range s.window.outIn(stageUnnumbered) {
			s.number(t)
		}
	case s.registration != nil:
		s.cancel(&s.registration.call)
	}
	if holds {
		return s.now.Add(longestNap)
	}
	return never
}

// Resolving an unused number changes nothing, but counts as a write. Renewals wait for it, so it is urgent.
func (s *session) refresh(who *identity) {
	who.last++
	who.refreshing, who.hasStreamed = true, false
	s.dispatcher.call(encodeWrite(who.Client, who.last, who.acknowledged, resolveBody), true, func(r result) {
		who.refreshing = false
		s.acknowledge(who, who.last)
		s.noteAnswer(who, s.now, r, 0)
	})
}

// A frontend cannot tell that a registration is for upkeep, so only an urgent one passes its backlog.
func (t *task) needsIdentitySoon() bool { return t.urgent || t.isUpkeep() }

func sponsorAmong(writes []*task) *task {
	for _, t := range writes {
		if t.needsIdentitySoon() {
			return t
		}
	}
	return writes[0]
}

func (s *session) register(sponsor *task) {
	urgent := sponsor.needsIdentitySoon()
	if s.registration == nil {
		s.registration = &registration{nonce: randomOpaque(), firstSent: s.now}
	}
	if r := s.registration; r.call == 0 || r.sponsor.stage != stageUnnumbered || (urgent && !r.urgent) {
		s.cancel(&r.call)
		r.sponsor, r.urgent = sponsor, urgent
		s.askToRegister(r, register{r.nonce})
	}
}

func (s *session) askToRegister(r *registration, asked request) {
	r.call = s.dispatcher.call(encode(asked), r.urgent, func(answer result) {
		r.call = 0
		t := r.sponsor
		who, admitted := answer.(registered)
		_, wasPlain := asked.(register)
		handle, hasHandle := handleUsedBy(t.op)
		switch {
		case admitted:
			s.identity = &identity{registered: who, done: map[uint64]bool{}, lastSeen: r.firstSent, holdsUntil: longAgo}
			s.registration = nil
		case t.stage != stageUnnumbered:
		case answer == nil:
			s.end(t, t.silent())
		case wasPlain && hasHandle && failedAs(answer, failedFull): // There may be room for a holder.
			s.askToRegister(r, registerHolder{r.nonce, handle})
		case t.releases():
			s.releaseAgain(t, answer)
		default:
			s.end(t, reply{result: answer})
		}
	})
}

func handleUsedBy(op operation) (Handle, bool) {
	switch op := op.(type) {
	case renew:
		return op.Lease, true
	case release:
		return op.Handle, true
	case transfer:
		return op.Lease, true
	case handOff:
		return op.Lease, true
	case adopt:
		return op.Handle, true
	case setValue:
		return op.Lease, true
	case redeem:
		return op.Ticket, true
	case gangStep:
		return op.Lease, true
	case confirm:
		return op.Waiter, true
	}
	return Handle{}, false
}

func (s *session) resumeRefused() {
	if s.inStage[stageRefused] == 0 {
		return
	}
	for _, t := range s.window.outIn(stageRefused) { // The urgent ones come first.
		if s.mayFit(t) {
			s.send(t)
		} else if t.urgent {
			s.promoteBatch()
		}
	}
}

// A write that found no room is sure of room once it is the oldest. Sending it sooner adds to the load
// that filled the service's table. But urgent or starved writes cannot go one in each round trip, so the
// oldest few of those go as soon as they can acknowledge more, which is what makes room.
// A write that was too far ahead for the client's reserve goes again once a batch would have it.
func (s *session) mayFit(t *task) bool {
	place, hurries := t.number-t.who.acknowledged, t.urgent || s.now.Sub(t.firstSent) > starvedAfter
	return place == 1 || (place <= maxResumed && t.who.acknowledged > t.acknowledged && hurries) ||
		(place <= maxBatch && t.number-t.acknowledged > maxInFlight)
}

// Long results pass through the client's reserve a few in each round trip, and meanwhile a renewal behind
// a whole stream has little room. The results of resolves are short.
func shouldYieldNumber(refused *task) bool {
	_, hasHandle := handleUsedBy(refused.op)
	return !hasHandle && !mayOutliveALoss(refused.op) && refused.number-refused.acknowledged > maxInFlight
}

// mayOutliveALoss says whether `tidelock accept-loss` may give a barred write its effect, because one disk
// logged a copy. Once such a write has been sent, it never ends as ErrNotExecuted.
func mayOutliveALoss(op operation) bool {
	_, cordons := op.(cordon)
	return cordons
}

// requeue is for a write whose number has been barred or denied. It is ordinary again, and ahead of all later requests.
func (s *session) requeue(t *task) {
	s.withdraw(t, stageWaiting)
	t.who, t.urgent = nil, false
	s.window.addOrdinary(t)
	next := t.list.Front()
	for next != t.element && next.Value.(*task).yieldsNumber {
		next = next.Next()
	}
	t.list.MoveBefore(t.element, next)
	s.setTimer(t)
}

func (s *session) finishWrite(t *task, r result) {
	t.who.hasStreamed = t.who.hasStreamed || t.who.last-t.who.acknowledged > maxInFlight
	s.acknowledge(t.who, t.number)
	s.noteAnswer(t.who, t.firstSent, r, ttlIn(r))
	if failedAs(r, failedUnknownClient) {
		s.giveBackUnresolved(t)
	}
	_, barred := r.(notExecuted)
	_, confirmed := t.op.(confirm)
	_, stillQueued := r.(queued)
	_, spends := spentBy(t.op)
	switch {
	case t.releases() && failedAs(r, failedUnknownClient):
		s.releaseAgain(t, r)
	case t.releases() && s.awaitsKey(r):
		// The service stores a denial, so the release will need a new number. Until then it keeps its place.
		t.urgentAt = s.now.Add(pollInterval)
		s.setTimer(t)
	case barred && t.tooNew:
		s.end(t, reply{result: failed{failedInvalid, needsFinalize}})
	case barred && t.yieldsNumber && !t.resolving:
		s.requeue(t)
	case barred && mayOutliveALoss(t.op):
		s.end(t, reply{silence: ErrUnknown})
	case barred:
		s.end(t, reply{silence: ErrNotExecuted})
	case t.replied && spends:
		if t.won = r; len(handlesWon(t.op, r)) > 0 {
			s.unclaimed.keep(t)
		}
		s.end(t, reply{})
	case t.replied:
		if !confirmed || !stillQueued { // Such a place is the waiter's to give up.
			s.leaveQueue(t.leaves, handlesWon(t.op, r))
		}
		s.end(t, reply{})
	default:
		s.end(t, reply{result: r, firstSent: t.firstSent, err: s.checkTokens(t, r)})
	}
}

// A finished write holds a place in the window until it is acknowledged, which keeps every write's
// number within the service's window of the oldest.
func (s *session) acknowledge(who *identity, number uint64) {
	if number != who.acknowledged+1 {
		who.done[number] = true
		s.window.taken++
		return
	}
	for who.acknowledged++; who.done[who.acknowledged+1]; who.acknowledged++ {
		delete(who.done, who.acknowledged+1)
		s.window.taken--
	}
}

// noteAnswer is for any request of who's. ttl is the longest that the request granted or renewed.
func (s *session) noteAnswer(who *identity, sent Instant, r result, ttl time.Duration) {
	who.lastSeen, who.holdsUntil = most(who.lastSeen, sent), most(who.holdsUntil, s.now.Add(ttl))
	if failedAs(r, failedUnknownClient) && s.identity == who {
		s.identity = nil
	}
}

// checkTokens notes the tokens that a write has won. Tokens only grow, so a grant at or below the
// write's floor comes from a cluster that has lost committed writes, and is given back. So is every
// later grant to that identity, since asking again drives the tokens past the floor. `accept-loss`
// and `restore` end every identity.
func (s *session) checkTokens(t *task, r result) error {
	won := handlesWon(t.op, r)
	isGrant := ttlIn(r) > 0
	adoption, _ := t.op.(adopt) // It may keep its token.
	for _, handle := range won {
		s.highestToken = most(s.highestToken, handle.Token)
		if isGrant && handle.Token <= t.tokenFloor && handle.Token != adoption.Handle.Token {
			t.who.brokenFloor = t.tokenFloor
		}
	}
	if !isGrant || t.who.brokenFloor == 0 {
		return nil
	}
	s.giveBack(won)
	return &Error{Code: ErrStaleGrant, Message: fmt.Sprintf("the grant was given back: the cluster has issued a token "+
		"not above %d, which this client already had, so it has lost saved writes; tell an operator", t.who.brokenFloor)}
}

func (s *session) sayGoodbye(ctx context.Context) {
	answered := make(chan struct{})
	s.do(func() {
		if s.identity == nil {
			close(answered)
		} else {
			s.dispatcher.call(encode[request](goodbye{s.identity.Client}), false, func(result) { close(answered) })
		}
	})
	select {
	case <-answered:
	case <-ctx.Done():
	}
}

// ttlIn is zero unless r grants or renews a lease.
func ttlIn(r result) time.Duration {
	switch r := r.(type) {
	case granted:
		return r.TTL
	case grantedAll:
		return r.TTL
	case adopted:
		return r.TTL
	case renewed:
		return r.TTL
	}
	return 0
}
