package tidelock

import (
	"sort"
	"time"
)

const (
	retryWindow   = 32
	minFirstDelay = time.Millisecond // Go's timers are no finer.
	maxFirstDelay = 500 * time.Millisecond
	maxCaution    = 12 * time.Millisecond
	failoverDelay = 48 * time.Millisecond // While a new sequencer may appear at any moment.
	outageDelay   = 90 * time.Millisecond // Then a fleet sends about as much as at its peak.
)

// A retryPolicy says when to send a call again. The first delay is the second highest of the last
// 32 latencies, so about 6% of calls are sent twice, however latency is distributed.
type retryPolicy struct {
	first   time.Duration
	samples []time.Duration
	// After a very late answer, and until the next, so that a fleet stops adding to a queue at once.
	caution time.Duration
}

func (p *retryPolicy) firstDelay() time.Duration { return most(p.first, p.caution) }

// later is the next delay for a call that was first sent so long ago. Jitter spreads a fleet out.
func (p *retryPolicy) later(waited time.Duration) time.Duration {
	delay := most(p.first, most(least(waited*3, failoverDelay), least(waited/4, outageDelay)))
	return delay*3/4 + time.Duration(randomOpaque()%opaque(delay/2))
}

func (p *retryPolicy) whenOverloaded(waited time.Duration) time.Duration {
	return p.later(most(waited*4, failoverDelay))
}

// record takes a call's time from first send to answer, and the first delay that it had.
func (p *retryPolicy) record(latency, first time.Duration) {
	// An answer so late was not merely lost once: there is a queue somewhere.
	if p.caution = 0; latency > 4*p.first {
		p.caution = least(latency, maxCaution)
	}
	// A stall catches all the calls in flight. Together they can do no more than double the delay.
	if p.samples = append(p.samples, least(latency, 2*first)); len(p.samples) > retryWindow {
		p.samples = p.samples[1:]
	}
	falling := append([]time.Duration(nil), p.samples...)
	sort.Slice(falling, func(i, j int) bool { return falling[i] > falling[j] })

	aim := falling[0] + falling[0]/time.Duration(len(falling))
	if len(falling) >= retryWindow/2 {
		aim = falling[1]
	}
	// Heavy loss or a stall fills the top of the window with retried calls, but leaves the median alone.
	aim = least(aim, 2*falling[len(falling)/2])
	p.first = least(most(aim, minFirstDelay), maxFirstDelay)
}
