package tidelock

import (
	"net/netip"
	"sort"
	"time"
)

const (
	// Rule 2. A pause of this process makes round trips look long, and must not delay retries for long.
	longestRoundTrip = 100 * time.Millisecond
	maxWait          = 100 * time.Millisecond
	maxDeferral      = 200 * time.Millisecond // Rules 5 and 6.
)

// A dispatcher sends each call to one frontend until the call has an answer that is proven
// committed. The frontend deals with failovers and with losses behind it, so the dispatcher sends a
// call again only when the frontend has neither answered nor deferred it in time. The numbered rules
// are those of docs/internals/protocol.md.
//
// A dispatcher has no socket, goroutine or clock. After any other method its host calls advance, and
// again at the time which advance returns.
type dispatcher struct {
	members  members // The last that a frontend sent.
	send     func(to netip.AddrPort, messages []byte)
	onNotice func(notice)

	onPulled   func(pulled)
	provenSlot uint64 // Of the last certificate,
	pieceSlot  uint64 // and of the last that came with a piece.

	serversAreTooOld bool // A frontend has sent a certificate and no members, as only release 0.2.0 does.

	frontends          frontendList
	calls              []*pendingCall // In the order of their ids. The first has not ended.
	ended              int            // Of those.
	lastCall, lastSent uint64
	dueAt, sentAt      Instant            // No call is due before dueAt.
	repeatAt           Instant            // No call that has been sent is due before this, unless it is listed.
	lastAnswered       [callLanes]uint64  // The highest of each lane.
	repeats            [callLanes]repeats // So that no backlog of writes holds up a keep-alive.
	searchingSince     Instant            // We have moved, and have heard no frontend since. Otherwise never.
	tried              int64              // Frontends, in that search.
	heard              bool               // An advice has counted since our last datagram.
	crowded            bool               // The latest advice said that the frontend has no spare capacity.
	silentUntil        Instant            // A frontend has given our handshake an appointment.
	isNewcomer         bool               // It has never been welcomed.
	hedge              hedge
	urgentCalls        int
	upkeepCalls        int
	credit             credit  // Rule 15.
	pacedFrom          Instant // As sentAt, but it outlasts startOver.
	checkInAt          Instant // Rule 7.
	checkIns           int     // Unanswered ones, in this lap.

	origin      Instant // Of our timestamps; never until the first datagram.
	latestEcho  Instant
	wait        time.Duration
	roundTrips  [2]time.Duration // The last two.
	lastRefusal *refusal
	datagram    []byte // Kept for its capacity.
}

type pendingCall struct {
	id             uint64
	message        []byte
	onAnswer       func(result)
	firstSent      Instant
	dueAt          Instant // Of the next copy.
	unacknowledged int     // Copies since the frontend last deferred it.
	lane           callLane
	outOfOrder     bool // The frontend has refused or missed it.
	listed         bool // It has been sent before, and is due or overtaken.
	ended          bool
}

// A frontend answers the calls of one lane in order. Urgent calls pass ordinary ones. Keep-alives
// may pass other urgent calls, and ordinary reads and upkeep may pass other writes.
type callLane uint8

const (
	laneUrgent callLane = 1 << iota
	lanePasses
	laneUpkeep
	callLanes = laneUpkeep + 1
)

// A hedge is what became of the last copy that went to the next frontend (rule 4).
type hedge uint8

const (
	hedgeNone hedge = iota
	hedgeSent
	hedgeAnsweredThere
)

// A refusal is a frontend's reason for not taking a call, or for holding it back.
type refusal struct {
	reason deferralReason
	at     Instant
}

func newDispatcher(frontends frontendList, send func(netip.AddrPort, []byte), onNotice func(notice)) *dispatcher {
	none := repeats{periodBegan: longAgo, echoThen: never}
	return &dispatcher{send: send, onNotice: onNotice, frontends: frontends, origin: never,
		latestEcho: longAgo, silentUntil: longAgo, repeats: [callLanes]repeats{none, none, none, none, none},
		wait: 10 * time.Millisecond, roundTrips: [2]time.Duration{5 * time.Millisecond, 5 * time.Millisecond}}
}

// call returns the new call's id. onAnswer runs inside receive, at most once.
func (d *dispatcher) call(body []byte, urgent bool, onAnswer func(result)) uint64 {
	if len(d.calls) == 0 {
		d.startOver()
	} else if d.searchingSince == never {
		d.dueAt = longAgo
	}
	d.lastCall++
	message := encode[toFrontend](call{d.lastCall, string(body), urgent})
	c := &pendingCall{id: d.lastCall, message: message, onAnswer: onAnswer, firstSent: never, dueAt: longAgo}
	if urgent {
		c.lane |= laneUrgent
		d.urgentCalls++
	}
	if len(body) == 0 || body[0] == keepAliveTag || (!urgent && body[0] != writeTag) {
		c.lane |= lanePasses
	}
	d.calls = append(d.calls, c)
	return d.lastCall
}

// callForUpkeep is call for an ordinary write that passes a backlog.
func (d *dispatcher) callForUpkeep(body []byte, onAnswer func(result)) uint64 {
	id := d.call(body, false, onAnswer)
	d.find(id).lane = laneUpkeep
	d.upkeepCalls++
	return id
}

// remove returns nil if the call has ended. Otherwise a copy of the call may still arrive.
func (d *dispatcher) remove(id uint64) *pendingCall {
	removed := d.find(id)
	if removed == nil {
		return nil
	}
	d.setListed(removed, false)
	removed.ended = true
	if removed.lane&laneUrgent != 0 {
		d.urgentCalls--
	} else if removed.lane == laneUpkeep {
		d.upkeepCalls--
	}
	for d.ended++; len(d.calls) > 0 && d.calls[0].ended; d.ended-- {
		d.calls[0], d.calls = nil, d.calls[1:]
	}
	if d.ended > len(d.calls)/2 {
		open := make([]*pendingCall, 0, len(d.calls))
		for _, c := range d.calls {
			if !c.ended {
				open = append(open, c)
			}
		}
		d.calls, d.ended = open, 0
	}
	return removed
}

// after gives the calls with higher ids, some of which may have ended.
func (d *dispatcher) after(id uint64) []*pendingCall {
	if len(d.calls) == 0 || d.calls[0].id > id {
		return d.calls
	}
	return d.calls[sort.Search(len(d.calls), func(i int) bool { return d.calls[i].id > id }):]
}

func (d *dispatcher) find(id uint64) *pendingCall {
	if rest := d.after(id - 1); len(rest) > 0 && rest[0].id == id && !rest[0].ended {
		return rest[0]
	}
	return nil
}

// startOver sends every call afresh.
func (d *dispatcher) startOver() {
	for _, c := range d.calls {
		c.dueAt, c.unacknowledged = longAgo, 0
		d.setListed(c, false)
	}
	d.dueAt, d.repeatAt, d.sentAt, d.searchingSince = longAgo, longAgo, longAgo, never
}

// startOverAt sends nothing before then. It is for a handshake's appointment, and for its end.
func (d *dispatcher) startOverAt(at Instant) {
	d.startOver()
	d.silentUntil = at
}

// setKnown takes the present addresses of the configuration's frontends. Calls that had nowhere to
// go are sent at once.
func (d *dispatcher) setKnown(known knownFrontends) {
	if !d.frontends.current().IsValid() {
		d.startOver()
	}
	d.frontends.setKnown(known)
}

// receive takes the plaintext of a datagram. Its source address is only a hint.
func (d *dispatcher) receive(messages []byte, from netip.AddrPort, now Instant) {
	echo, newest, routed, unaskedRoute, proven := never, false, false, false, false
	var given credit
	for _, message := range decodeEach[toClient](messages) {
		switch message := message.(type) {
		case advice:
			// An echo may be a little ahead of our clock, if the frontend's clock runs fast.
			if d.origin != never && message.Echo <= microsIn(now.Sub(d.origin)+time.Second) {
				at := d.origin.Add(time.Duration(message.Echo) * time.Microsecond)
				echo, newest = least(at, now), d.onAdvice(at, message.Wait.capped(maxWait), from, now)
			}
		case crowded:
			d.crowded = d.crowded || newest
		case credit:
			given = message
		case route:
			routed = newest && d.frontends.follow(message) // Rule 7.
			unaskedRoute = len(d.calls) == 0
		case fallbacks:
			if routed {
				d.frontends.setFallbacks(message)
			}
		case members:
			d.members = message
		case deferral:
			if echo != never {
				d.onDeferral(message, echo, now)
			}
		case certificate:
			d.serversAreTooOld = len(d.members.Voters) == 0
			proven, d.provenSlot = message.provesCommitted(d.members), message.Slot
		case pulled:
			if d.onPulled != nil {
				d.onPulled(message)
			}
		case answer:
			if proven {
				d.onAnswer(message)
			}
		}
	}
	if newest {
		d.credit = given
		d.planCheckIn(unaskedRoute, now)
	}
}

// Rule 2. A replayed datagram has an old echo, so it cannot keep us at a dead frontend.
func (d *dispatcher) onAdvice(echo Instant, wait time.Duration, from netip.AddrPort, now Instant) (counts bool) {
	if from == d.frontends.current() { // A frontend that only paused answers after the next one, with an older echo.
		d.hedge = hedgeNone
	}
	if echo <= d.latestEcho {
		return false
	}
	d.latestEcho, d.wait, d.heard, d.crowded = least(echo, now), wait, true, false
	d.roundTrips = [2]time.Duration{least(now.Sub(d.latestEcho), longestRoundTrip), d.roundTrips[0]}
	if d.hedge != hedgeNone && from.IsValid() && from == d.frontends.nextInRoute() {
		d.hedge = hedgeAnsweredThere
	} else {
		d.hedge = hedgeNone
	}
	if d.searchingSince != never {
		// A slow frontend's reply may come after the search has moved on, perhaps to a dead frontend.
		d.frontends.stayWith(from)
		d.searchingSince, d.dueAt = never, longAgo
	}
	return true
}

func (d *dispatcher) margin() time.Duration  { return 2 * least(d.roundTrips[0], d.roundTrips[1]) }
func (d *dispatcher) timeout() time.Duration { return d.wait + d.margin() }

// Rule 5. A replayed deferral has run out, so it cannot keep us at a dead frontend either.
func (d *dispatcher) onDeferral(message deferral, echo, now Instant) {
	deferred := d.find(message.Call)
	until := echo.Add(message.Delay.capped(maxDeferral) + d.margin())
	if deferred == nil || message.Call > d.lastSent || until < now {
		return
	}
	refused, missed := message.Reason != deferredInProgress, message.Delay == 0
	if missed {
		until = now
	}
	deferred.dueAt, deferred.unacknowledged, deferred.outOfOrder = until, 0, deferred.outOfOrder || refused || missed
	d.setListed(deferred, false)
	d.dueAt, d.repeatAt = least(d.dueAt, until), least(d.repeatAt, until)
	if refused {
		d.lastRefusal = &refusal{message.Reason, now}
	}
}

func (d *dispatcher) onAnswer(message answer) {
	if message.Call == 0 {
		if n, ok := decode[notice]([]byte(message.Body)); ok {
			d.onNotice(n)
		}
	} else if r, ok := decode[result]([]byte(message.Body)); ok {
		if answered := d.remove(message.Call); answered != nil {
			if _, isPiece := r.(piece); isPiece {
				d.pieceSlot = d.provenSlot
			}
			d.noteOvertaken(answered)
			answered.onAnswer(r)
		}
	}
}

// Rule 4. If an earlier call of the same lane is open, it or its answer is probably lost.
func (d *dispatcher) noteOvertaken(by *pendingCall) {
	last := &d.lastAnswered[by.lane]
	if by.id <= *last || by.id > d.lastSent {
		return
	}
	for _, c := range d.after(*last) {
		if c.id > by.id {
			break
		}
		if c.lane == by.lane && !c.outOfOrder && !c.ended {
			d.setListed(c, true)
		}
	}
	*last = by.id
}
