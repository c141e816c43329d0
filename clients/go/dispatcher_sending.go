package tidelock

import (
	"time"

	"tidelock/internal/seal"
)

// advance sends all that is due, in as few datagrams as it can, and says when more will be.
func (d *dispatcher) advance(now Instant) Instant {
	if len(d.calls) == 0 {
		d.startOver()
		return never
	}
	datagrams := packer{dispatcher: d, now: now}
	if now >= d.moveAt {
		d.probeNextFrontend(&datagrams, now)
	} else if now >= d.nextSend() {
		d.sendDue(&datagrams, now)
		d.sendNew(&datagrams, now)
	}
	datagrams.flush()
	return least(d.nextSend(), d.moveAt)
}

func (d *dispatcher) hasUnsent() bool { return d.out < len(d.calls) && d.out < maxCallsOut }

// Rule 3.
func (d *dispatcher) nextSend() Instant {
	spaced := d.sentAt.Add(d.pacing.spacing())
	switch {
	case d.probing:
		return never
	case d.out == 0:
		return 0
	case d.hasUnsent():
		return spaced
	}
	dueAt := never
	for _, c := range d.calls[:d.out] {
		dueAt = least(dueAt, c.dueAt)
	}
	return most(spaced, dueAt)
}

// Rule 4.
func (d *dispatcher) sendNew(datagrams *packer, now Instant) {
	for ; d.hasUnsent(); d.out++ {
		c := d.calls[d.out]
		datagrams.add(c.message)
		d.pacing.earn()
		c.firstSent, c.early, c.dueAt = now, true, now.Add(d.pacing.timeout())
	}
}

// Rule 5. A live frontend replies to a retry within the timeout, so the retry starts rule 7's clock.
func (d *dispatcher) sendDue(datagrams *packer, now Instant) {
	random := d.random() // One for all, so that a burst's retries stay together.
	for _, c := range d.calls[:d.out] {
		if c.dueAt > now {
			continue
		}
		c.dueAt = now.Add(d.pacing.backoff(now.Sub(c.firstSent), random))
		if !c.early || d.pacing.trySpend() {
			datagrams.add(c.message)
			d.moveAt = least(d.moveAt, most(c.dueAt, now.Add(shortestSilence)))
		}
		c.early = false
	}
}

// Rule 7. An outage costs one datagram for each backoff, however many calls pile up.
func (d *dispatcher) probeNextFrontend(datagram *packer, now Instant) {
	var waited time.Duration
	if d.out > 0 {
		waited = now.Sub(d.calls[0].firstSent)
	}
	d.frontends.moveOn(now)
	d.probing, d.moveAt = true, now.Add(most(d.pacing.backoff(waited, d.random()), shortestSilence))
	for i, c := range d.calls {
		if !datagram.fits(c.message) {
			break
		}
		datagram.add(c.message)
		if i == d.out {
			d.out, c.firstSent = i+1, now
		}
		c.early, c.dueAt = false, d.moveAt
	}
}

// A packer joins calls into datagrams for the present frontend, each with a preamble (rule 1).
type packer struct {
	dispatcher *dispatcher
	now        Instant
	messages   []byte
}

func (p *packer) fits(message []byte) bool { return len(p.messages)+len(message) <= seal.MaxMessages }

func (p *packer) add(message []byte) {
	if !p.fits(message) {
		p.flush()
	}
	if d := p.dispatcher; p.messages == nil {
		d.origin = least(d.origin, p.now)
		p.messages = encode[toFrontend](preamble{
			microsIn(p.now.Sub(d.origin)), microsIn(d.pacing.wait), d.frontends.routeDigest(p.now)})
	}
	p.messages = append(p.messages, message...)
}

func (p *packer) flush() {
	if d := p.dispatcher; p.messages != nil {
		d.send(d.frontends.current(), p.messages)
		d.sentAt, p.messages = p.now, nil
	}
}
