package tidelock

import "time"

const (
	seatsInGroup = 256
	maxJoins     = 48 // In one keep-alive.
	fewJoins     = 12 // A keep-alive with this many fits the 576 bytes that IPv4 guarantees, on every link.
)

// An occupant is a lease that renews itself, or a waiter.
type occupant interface {
	// onKept says that a keep-alive, first sent at sent, has kept it. It must say when it is next due.
	onKept(sent Instant, answer *keptAlive)
	// keepAlone says that no keep-alive will do. It must send a plain request, and then say when it is next due.
	keepAlone()
}

// A seat belongs to one occupant for good, so no answer about an earlier occupant can be taken for its own.
type seat struct {
	occupant occupant
	handle   Handle
	ttl      time.Duration // Zero for a waiter.

	group  *group // Nil once it has left. Then nothing is sent for it.
	number uint8
	due    Instant
	plain  *task // The renewal that it has out, if it is a lease and alone.
	fresh  bool  // No request has been sent for it.
	named  bool  // The keep-alive that is out names it.
	joined bool  // An answer has shown that the service has it in this seat.
	alone  bool  // It sends its own requests, until one succeeds.

	awaitsScout bool
}

func (s *seat) isWaiter() bool { return s.ttl == 0 }

func (s *seat) fallDueAt(due Instant) {
	if g := s.group; g != nil {
		s.due = due
		g.wakeBy(due)
	}
}

func (s *seat) leave() {
	if s.group != nil {
		s.group.leave(s)
	}
}

// A group has up to 256 leases or as many waiters, one timer, and at most one keep-alive out.
type group struct {
	all     *keepAlives
	session *session
	index   int
	phase   uint64 // Random, so that a fleet spreads out again after an outage.
	timer   timer

	seats     []*seat // Nil where one is free.
	taken     int
	firstFree int // No earlier seat is free.
	fresh     int
	pause     time.Duration // The service's last advice to waiters.

	who      *identity // Under which the seats were joined.
	call     uint64    // Zero unless a keep-alive is out.
	sentAt   Instant
	isLarge  bool    // The call has more than fewJoins.
	giveUpAt Instant // Never, unless the call is large, or names waiters or someone who has left.
	named    []*seat
	scout    *seat // While it is alone, it asks for the whole group why none was kept.

	waitedInVain time.Duration // What the last call was allowed, if it was given up.
}

// A frontend answers a call's copies itself, so only a new call shows that a waiter lives.
const waitersAskAnewAfter = 10 * time.Second

// A link may drop large datagrams, and lease time stands still for everybody while a renewal keeps being
// lost. A failover takes less than this.
const largeCallIsLostAfter = 400 * time.Millisecond

func newGroup(all *keepAlives, index int) *group {
	g := &group{all: all, session: all.session, index: index, phase: uint64(randomOpaque()), pause: pollInterval, giveUpAt: never}
	g.timer.owner = g
	return g
}

func renewalStep(ttl time.Duration) time.Duration { return ttl * 16 / 100 }

// A renewal that fails at once must not be repeated at once.
func pauseAfterFailure(ttl time.Duration) time.Duration { return ttl / 20 }

// renewalTime rounds down to regular instants, so that a group's leases fall due together. Two steps are
// just under the time from one renewal until the next is needed, so only a lease's first renewal is much
// earlier than that. The millisecond offsets the one in validityEnd, which would make that time less
// than two steps for the shortest TTLs.
func renewalTime(phase uint64, safeUntil Instant, ttl time.Duration) Instant {
	latest := safeUntil.Add(time.Millisecond - ttl*2/3)
	return latest - Instant((uint64(latest)+phase)%uint64(renewalStep(ttl)))
}

func (g *group) take(s *seat) {
	for g.firstFree < len(g.seats) && g.seats[g.firstFree] != nil {
		g.firstFree++
	}
	if g.firstFree == len(g.seats) {
		g.seats = append(g.seats, nil)
	}
	g.seats[g.firstFree] = s
	s.group, s.number, s.due, s.fresh = g, uint8(g.firstFree), never, true
	g.taken++
	// Joins leave as soon as they fill a request, so that few wait for a second one when they are due.
	if g.fresh++; g.fresh == maxJoins {
		g.wakeBy(longAgo)
	}
}

// A copy that arrives much later would keep a dropped lease for another TTL from then. But if answers
// are slow and occupants keep leaving, some call must be allowed to finish.
func (g *group) leave(s *seat) {
	if s.named {
		g.giveUpAt = least(g.giveUpAt, g.sentAt.Add(most(g.session.config.RetryFor, 2*g.waitedInVain)))
		g.wakeBy(g.giveUpAt)
	}
	if g.scout == s {
		g.scout = nil
		for _, other := range g.seats {
			if other != nil && other.awaitsScout {
				other.alone = true
				other.fallDueAt(g.sentAt)
			}
		}
	}
	g.unfreshen(s)
	g.seats[s.number], s.group = nil, nil
	g.taken--
	g.firstFree = least(g.firstFree, int(s.number))
	g.all.noteRoom(g.index)
	if s.plain != nil {
		g.session.abandon(s.plain)
	}
}

func (g *group) unfreshen(s *seat) {
	if s.fresh {
		s.fresh = false
		g.fresh--
	}
}

func (g *group) wakeBy(at Instant) { g.session.timers.setBy(&g.timer, at) }

func (g *group) setTimer() {
	available, at := g.all.available(), g.giveUpAt
	if g.fresh >= maxJoins && g.call == 0 && available {
		at = longAgo
	}
	awaitsAnswer := g.call != 0 && available
	for _, s := range g.seats {
		if s != nil && !s.named && (s.alone || !awaitsAnswer) {
			at = least(at, s.due)
		}
	}
	g.session.timers.set(&g.timer, at)
}

func (g *group) ring() {
	if g.session.now >= g.giveUpAt {
		g.waitedInVain = g.giveUpAt.Sub(g.sentAt)
		if g.isLarge {
			g.all.joinsFew, g.all.joinsFewUntil = true, g.session.now.Add(time.Minute)
		}
		g.giveUpCall()
	}
	available := g.all.available()
	if othersAreDue := g.sendDueAlone(!available); available && g.call == 0 && (othersAreDue || g.fresh >= maxJoins) {
		g.send()
	}
	g.setTimer()
}

func (g *group) sendDueAlone(all bool) (othersAreDue bool) {
	for _, s := range g.seats {
		switch {
		case s == nil || s.due > g.session.now || s.named:
		case all || s.alone:
			g.sendAlone(s)
		default:
			othersAreDue = true
		}
	}
	return othersAreDue
}

func (g *group) sendAlone(s *seat) {
	g.unfreshen(s)
	s.due, s.joined, s.alone, s.awaitsScout = never, false, true, false
	s.occupant.keepAlone()
}

// send names all that cannot wait for the next keep-alive. Those that are due get the first joins.
func (g *group) send() {
	now, asked := g.session.now, g.all.begin(g.index)
	next, joinsEarly := never, g.fresh >= maxJoins
	for _, s := range g.seats {
		if s != nil && !s.alone {
			s.joined = s.joined && g.who == g.session.identity
			next = least(next, now.Add(g.interval(s)))
		}
	}
	for _, dueOnly := range [...]bool{true, false} {
		for _, s := range g.seats {
			if s != nil && !s.alone && !s.named && (s.due <= now || !dueOnly && (s.due <= next || s.fresh && joinsEarly)) {
				g.name(s, &asked)
			}
		}
	}
	if g.index%2 == 0 {
		asked.Leases = maskOf(g.named)
	} else {
		asked.Waiters = maskOf(g.named)
		g.giveUpAt = now.Add(waitersAskAnewAfter)
	}
	if g.isLarge = len(asked.Joins) > fewJoins; g.isLarge {
		g.giveUpAt = now.Add(largeCallIsLostAfter + 2*g.all.lastDelay)
	}
	g.who, g.sentAt = g.session.identity, now
	g.call = g.session.dispatcher.call(encode[request](asked), true, g.onAnswer)
	for _, s := range g.seats { // Round trips may be too long for all the joins to go in turn.
		if s != nil && !s.named && s.due <= now.Add(-g.timeout(s)) {
			s.alone = true
		}
	}
}

// interval is the time from one keep-alive that names the seat to the next.
func (g *group) interval(s *seat) time.Duration {
	if s.isWaiter() {
		return g.pause
	}
	return 2 * renewalStep(s.ttl)
}

// timeout is how long a seat that is due may wait for its join.
func (g *group) timeout(s *seat) time.Duration {
	if s.isWaiter() {
		return g.pause
	}
	return renewalStep(s.ttl)
}

// Without its join, a seat's bit could renew whoever sat there before.
func (g *group) name(s *seat, asked *keepAlive) {
	if !s.joined {
		if len(asked.Joins) == g.all.mostJoins() {
			return
		}
		asked.Joins = append(asked.Joins, join{s.number, s.handle})
	}
	g.unfreshen(s)
	s.named, g.named = true, append(g.named, s)
}

// checked is nil unless the service kept the very tokens that we have in those seats. One that has lost
// committed writes may have earlier ones there.
func (g *group) checked(r result) *keptAlive {
	answer, ok := r.(keptAlive)
	var sum uint64
	for _, s := range g.named {
		if answer.Kept.has(s.number) {
			sum += uint64(s.handle.Token)
		}
	}
	if !ok || sum != answer.Sum {
		return nil
	}
	return &answer
}

func (g *group) onAnswer(r result) {
	g.all.noteDelay(g.session.now.Sub(g.sentAt))
	answer, longest := g.checked(r), time.Duration(0)
	if answer != nil {
		if g.pause = most(answer.Pause, pollInterval); g.session.isOverRate() {
			g.pause = slowPollInterval
		}
	}
	// A denial is about the key. Plain renewals would meet it too, and then be a backlog once the client
	// has its new key.
	denied := failedAs(r, failedDenied)
	// So would they if the principal has lost its right to hold. One lease finds out for the others.
	keptNone := answer != nil && answer.Sum == 0 && g.index%2 == 0 && g.taken > maxJoins
	if g.scout != nil && !g.scout.alone {
		g.scout = nil
	}
	g.call, g.waitedInVain = 0, 0
	g.wakeBy(longAgo) // So the timer moves only once more, below.
	for _, s := range g.named {
		kept := answer != nil && answer.Kept.has(s.number)
		if s.named = false; kept {
			longest = most(longest, s.ttl)
		}
		s.awaitsScout = s.group != nil && keptNone && g.scout != nil && s.joined && !s.alone
		if s.group != nil && kept {
			s.joined = true
			s.occupant.onKept(g.sentAt, answer)
		} else if s.awaitsScout || s.group != nil && denied && !s.isWaiter() {
			s.due = most(s.due, g.sentAt.Add(pauseAfterFailure(s.ttl)))
			if u, isLease := s.occupant.(*upkeep); isLease {
				u.lease.noteRefusal(failed{Reason: failedDenied}, g.session.now)
			}
		} else if s.group != nil {
			if keptNone && g.scout == nil {
				g.scout = s
			}
			g.sendAlone(s)
		}
	}
	g.forgetNamed()
	if answer != nil || failedAs(r, failedUnknownClient) {
		g.session.noteAnswer(g.who, g.sentAt, r, longest)
	}
	if answer == nil {
		// Until they are due, the new ones would only draw one refusal after another.
		for _, s := range g.seats {
			if s != nil {
				g.unfreshen(s)
			}
		}
		g.sendDueAlone(!denied)
	}
	if longest > 0 && g.taken < seatsInGroup/2 {
		g.moveToEarlierGroups()
	}
	g.setTimer()
}

// The service has room for the groups of all leases only if those are half full.
func (g *group) moveToEarlierGroups() {
	for _, s := range g.seats {
		if s == nil || !s.joined || s.alone {
			continue
		}
		earlier, due := g.all.groupWithRoom(0), s.due
		if earlier == g {
			return
		}
		g.leave(s)
		s.joined = false
		earlier.take(s)
		s.fallDueAt(due)
	}
}

// Those that it named are still due, and a later keep-alive bars its copies.
func (g *group) giveUpCall() {
	g.session.cancel(&g.call)
	g.forgetNamed()
}

func (g *group) forgetNamed() {
	for i, s := range g.named {
		s.named, g.named[i] = false, nil
	}
	g.named, g.giveUpAt = g.named[:0], never
}

func (g *group) stop() {
	g.giveUpCall()
	for _, s := range g.seats {
		if s != nil {
			g.leave(s)
		}
	}
	g.setTimer()
}
