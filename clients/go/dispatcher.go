package tidelock

import (
	"net/netip"
	"sort"
	"time"
)

// The most calls that are out at once. The rest wait here, where waiting costs nothing.
const maxCallsOut = 1024

// A dispatcher sends each call to one frontend until the call has an answer that is proven saved.
// The frontend deals with failovers and with losses behind it, so the dispatcher sends a call again
// only when the frontend has neither answered nor deferred it in time. The numbered rules are those
// of docs/protocol.md.
//
// A dispatcher has no socket, goroutine or clock. After any other method its host calls advance, and
// again at the time which advance returns.
type dispatcher struct {
	replicas int
	random   func() uint64
	send     func(to netip.AddrPort, messages []byte)
	onTurn   func(place Token)

	pacing    pacing
	frontends frontendList
	calls     []*pendingCall // In the order of their ids.
	out       int            // The first so many have been sent since the last startOver.
	lastCall  uint64

	origin      Instant // Of our timestamps; never until the first datagram.
	sentAt      Instant
	latestEcho  Instant
	moveAt      Instant // Set by a retry, and cleared when a frontend is heard.
	probing     bool    // We have moved, and have heard nothing since.
	lastRefusal *refusal
}

type pendingCall struct {
	id        uint64
	message   []byte
	onAnswer  func(result)
	firstSent Instant
	dueAt     Instant // Of the next copy.
	early     bool    // The next copy comes before any backoff, so it needs budget.
}

// A refusal is a frontend's reason for not taking a call, or for holding it back.
type refusal struct {
	reason deferralReason
	at     Instant
}

func newDispatcher(replicas int, known knownFrontends, random func() uint64,
	send func(netip.AddrPort, []byte), onTurn func(Token)) *dispatcher {
	return &dispatcher{replicas: replicas, random: random, send: send, onTurn: onTurn,
		pacing: newPacing(), frontends: newFrontendList(known, random()), origin: never, moveAt: never}
}

// call returns the new call's id. onAnswer runs inside receive, at most once.
func (d *dispatcher) call(body []byte, onAnswer func(result)) uint64 {
	d.lastCall++
	message := encode[toFrontend](call{d.lastCall, string(body)})
	d.calls = append(d.calls, &pendingCall{id: d.lastCall, message: message, onAnswer: onAnswer})
	return d.lastCall
}

// remove returns nil if the call has ended. Otherwise a copy of the call may still arrive.
func (d *dispatcher) remove(id uint64) *pendingCall {
	i := d.find(id)
	if i == len(d.calls) {
		return nil
	}
	removed := d.calls[i]
	if d.calls = append(d.calls[:i], d.calls[i+1:]...); i < d.out {
		d.out--
	}
	return removed
}

// find returns len(d.calls) if there is no such call.
func (d *dispatcher) find(id uint64) int {
	i := sort.Search(len(d.calls), func(i int) bool { return d.calls[i].id >= id })
	if i < len(d.calls) && d.calls[i].id == id {
		return i
	}
	return len(d.calls)
}

// startOver sends every call afresh. It is for the end of a handshake, until which no frontend
// could read the calls.
func (d *dispatcher) startOver() { d.out, d.moveAt, d.probing = 0, never, false }

// setKnown takes the present addresses of the configuration's frontends. Calls that had nowhere to
// go are sent at once.
func (d *dispatcher) setKnown(known knownFrontends) {
	if !d.frontends.current().IsValid() {
		d.startOver()
	}
	d.frontends.setKnown(known)
}

// receive takes the plaintext of a datagram.
func (d *dispatcher) receive(messages []byte, now Instant) {
	echo, newest, proven := never, false, false
	for _, message := range decodeEach[toClient](messages) {
		switch message := message.(type) {
		case advice:
			// An echo may be a little ahead of our clock, if the frontend's clock runs fast.
			if d.origin != never && message.Echo <= microsIn(now.Sub(d.origin)+time.Second) {
				at := d.origin.Add(time.Duration(message.Echo) * time.Microsecond)
				echo, newest = least(at, now), d.onAdvice(at, message.Wait.capped(maxAdvice), now)
			}
		case route:
			if newest {
				d.frontends.follow(message) // Rule 8.
			}
		case deferral:
			if echo != never {
				d.onDeferral(message, echo, now)
			}
		case certificate:
			proven = message.provesSaved(d.replicas)
		case answer:
			if proven {
				d.onAnswer(message)
			}
		}
	}
}

// Rule 2. A replayed datagram has an old echo, so it cannot keep us at a dead frontend.
func (d *dispatcher) onAdvice(echo Instant, wait time.Duration, now Instant) (counts bool) {
	if echo <= d.latestEcho {
		return false
	}
	d.latestEcho, d.moveAt, d.probing = least(echo, now), never, false
	d.pacing.onAdvice(now.Sub(d.latestEcho), wait)
	return true
}

// Rule 6.
func (d *dispatcher) onDeferral(message deferral, echo, now Instant) {
	i := d.find(message.Call)
	if i >= d.out {
		return
	}
	deferred := d.calls[i]
	deferred.dueAt = most(deferred.dueAt, echo.Add(message.Delay.capped(maxDeferral)+d.pacing.margin()))
	deferred.early = false
	if message.Reason != deferredInProgress {
		d.lastRefusal = &refusal{message.Reason, now}
	}
}

func (d *dispatcher) onAnswer(message answer) {
	if message.Call == 0 {
		if n, ok := decode[notice]([]byte(message.Body)); ok {
			d.onTurn(n.(yourTurn).Place)
		}
	} else if r, ok := decode[result]([]byte(message.Body)); ok {
		if answered := d.remove(message.Call); answered != nil {
			answered.onAnswer(r)
		}
	}
}
