package tidelock

import "time"

const (
	maxPieces        = 256
	firstPullWindow  = 16
	leastPullWindow  = 2
	piecesPerRepair  = 16
	mostPiecesAhead  = 4 * maxPieces // Of a lost one.
	leastTimeout     = 10 * time.Millisecond
	restAfterNothing = 5 * time.Millisecond // A follower keeps no pull open.
	mostTimeout      = 2 * time.Second
)

// A puller is the receiving end of a stream. It keeps one pull out for the rest of the stream and one
// for each range that was lost, and gives the pieces back in order. docs/internals/protocol.md has its rules.
type puller struct {
	position      string           // Of the last piece taken.
	gaps          []*gap           // In order.
	received      map[string]piece // By their After.
	lastPull      uint64
	roundTrip     time.Duration
	silences      int // Timeouts in a row.
	window        int
	hasOverflowed bool
}

// A gap is a range that has yet to come. The rest of the stream has no until.
type gap struct {
	after, until  string
	number        uint64 // Of the latest pull for it, as are the fields below.
	sentAt, dueAt Instant
	wasRest       bool
	isAnswered    bool // Any pieces that are still to come are of earlier gaps.
	unheard       bool
	expectsMore   bool
	received      int
}

// startAfter forgets all pulls and pieces.
func (p *puller) startAfter(position string) {
	p.position, p.gaps, p.received = position, nil, map[string]piece{}
	if p.window == 0 {
		p.window = firstPullWindow
	}
	if position != afterAllNames {
		p.gaps = []*gap{{after: position, dueAt: longAgo}}
	}
}

func (p *puller) timeout() time.Duration {
	return least((leastTimeout+2*p.roundTrip)<<least(p.silences, 8), mostTimeout)
}

// advance sends the pulls that are due, and says when to call it again.
func (p *puller) advance(now Instant, send func(g *gap, pieces int)) Instant {
	for _, g := range p.gaps {
		if g.unheard && g.dueAt <= now {
			p.silences++
			break
		}
	}
	next := never
	for _, g := range p.gaps {
		isRest := g.until == ""
		if isRest && len(p.received) >= mostPiecesAhead {
			continue
		}
		if g.dueAt <= now {
			if g.wasRest && g.expectsMore { // A full queue drops the end of a burst.
				p.window, p.hasOverflowed = least(most(g.received*3/4, leastPullWindow), p.window), true
			}
			p.lastPull++
			*g = gap{after: g.after, until: g.until, number: p.lastPull, sentAt: now, dueAt: now.Add(p.timeout()),
				wasRest: isRest, unheard: true}
			if isRest {
				send(g, p.window)
			} else {
				send(g, least(p.window, piecesPerRepair))
			}
		}
		next = least(next, g.dueAt)
	}
	return next
}

// The estimate rises at once and falls slowly. A pause of this process raises it only a little.
func (p *puller) hear(g *gap, now Instant) {
	if g.unheard {
		sample := least(now.Sub(g.sentAt), p.timeout())
		p.roundTrip = most(sample, p.roundTrip+(sample-p.roundTrip)/4)
	}
	g.unheard, p.silences = false, 0
}

// receive is false if the piece is of no pull that is out, or is a copy.
func (p *puller) receive(message pulled, got piece, now Instant) bool {
	for at, g := range p.gaps {
		isInside := g.after <= got.After && got.After <= got.Through && (g.until == "" || got.Through <= g.until)
		if g.number != message.Number || !isInside {
			continue
		}
		p.hear(g, now)
		g.received++
		for _, each := range p.gaps {
			if each.number != message.Number || each.isAnswered {
				continue
			}
			each.isAnswered, each.expectsMore, each.dueAt = message.Last, !message.Last && each == g, now
			if !message.Last {
				each.dueAt = now.Add(leastTimeout + p.roundTrip)
			}
		}
		if got.After != got.Through {
			p.fill(at, got, message.Leads)
		}
		if (message.Last || message.Leads) && g.until == "" {
			*g = gap{after: g.after, number: g.number, dueAt: now, isAnswered: true}
			if got.More {
				p.widen()
			} else if got.Records == "" {
				g.dueAt = now.Add(restAfterNothing)
			}
		}
		return true
	}
	return false
}

func (p *puller) widen() {
	step := p.window
	if p.hasOverflowed {
		step = 2 + p.window/32
	}
	p.window = least(p.window+step, maxPieces)
}

func (p *puller) fill(at int, got piece, leads bool) {
	p.received[got.After] = got
	g := p.gaps[at]
	before := *g
	before.until, before.expectsMore, g.after = got.After, g.expectsMore && leads, got.Through
	if g.after == g.until || g.after == afterAllNames {
		p.gaps = append(p.gaps[:at], p.gaps[at+1:]...)
	}
	if before.after < before.until {
		p.gaps = append(p.gaps[:at], append([]*gap{&before}, p.gaps[at:]...)...)
	}
}

// postpone is false if the range of that pull has been asked for again already.
func (p *puller) postpone(number uint64, until, now Instant) bool {
	for at := len(p.gaps) - 1; at >= 0; at-- {
		if g := p.gaps[at]; g.number == number {
			p.hear(g, now)
			g.expectsMore, g.dueAt = false, until
			return true
		}
	}
	return false
}

func (p *puller) take() (piece, bool) {
	next, ok := p.received[p.position]
	if ok {
		delete(p.received, p.position)
		p.position = next.Through
	}
	return next, ok
}
