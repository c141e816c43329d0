package tidelock

import (
	"math/bits"
	"sort"
	"time"
)

// These are as in src/client/retry_policy.cc, which says why.
const (
	retryWindow   = 32
	minFirstDelay = time.Millisecond // Go's timers are no finer.
	maxFirstDelay = 500 * time.Millisecond

	alwaysAffordable = 12 * time.Millisecond // Of caution.
	maxCaution       = time.Second

	shortOutage  = 48 * time.Millisecond
	longestDelay = 384 * time.Millisecond
	pauseAfter   = 16 * time.Millisecond // Mere loss seldom makes a call wait this long.
)

// A wait is a call's wait for its answer, so far.
type wait struct {
	length    time.Duration
	inSilence bool // No sequencer has said anything at all since it began.
}

// jittered is delay, give or take a quarter, which spreads a fleet out.
func jittered(delay time.Duration) time.Duration {
	return delay*3/4 + time.Duration(randomOpaque()%opaque(delay/2))
}

// A retryPolicy says when to send a call again. The usual first delay is the second highest of the
// last 32 latencies, so about 6% of calls are sent twice, however latency is distributed.
type retryPolicy struct {
	usual   time.Duration
	samples []time.Duration
	// The time to allow for a queue, while answers are very late. One prompt answer ends it.
	caution time.Duration
	// Of the last calls, those that were very late although their last copy was answered promptly.
	lostOften uint32
}

func newRetryPolicy() retryPolicy { return retryPolicy{usual: 5 * time.Millisecond} }

func (p *retryPolicy) firstDelay() time.Duration { return most(p.usual, p.caution) }

// A sequencer that can hear us will announce it if it takes over, and until then we are probably in
// a queue. But if none can, or if much is being lost, only asking again will help.
func (p *retryPolicy) patience(w wait) time.Duration {
	if w.inSilence || bits.OnesCount32(p.lostOften) >= 2 {
		return least(w.length/6, longestDelay)
	}
	return least(w.length, longestDelay)
}

func (p *retryPolicy) later(w wait) time.Duration {
	return most(p.firstDelay(), most(least(w.length*3, shortOutage), p.patience(w)))
}

func (p *retryPolicy) whenOverloaded(waited time.Duration) time.Duration {
	return p.later(wait{length: most(waited, shortOutage)})
}

// pause is how long a connection is silent after sending, given its oldest call's wait, so that its
// calls share datagrams. It is zero unless the service is in trouble.
func (p *retryPolicy) pause(w wait) time.Duration {
	w.length -= pauseAfter
	return most(most(p.patience(w)*2/3, (p.caution-pauseAfter)*3/4), 0)
}

// record takes the times to an answer from its call's first and last copies, and the first delay
// that the call had.
func (p *retryPolicy) record(latency, lastTry, firstDelay time.Duration) {
	// An answer so late was not merely lost once: there is a queue somewhere. But if it came right
	// after a retry, the earlier copies were probably lost, and much waiting would only starve us.
	p.lostOften <<= 1
	if p.caution = 0; latency > 4*p.usual {
		p.caution = least(latency*3/2, least(most(8*lastTry, alwaysAffordable), maxCaution))
		if lastTry <= least(p.usual, alwaysAffordable) {
			p.lostOften |= 1
		}
	}
	// A stall catches all the calls in flight. Together they can do no more than double the delay.
	if p.samples = append(p.samples, least(latency, 2*least(firstDelay, p.usual))); len(p.samples) > retryWindow {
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
	p.usual = least(most(aim, minFirstDelay), maxFirstDelay)
}
