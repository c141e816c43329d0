package tidelock

import "time"

const (
	shortestBackoff  = 20 * time.Millisecond
	shortestSilence  = 10 * time.Millisecond // Rule 7.
	longestBackoff   = 200 * time.Millisecond
	longestRoundTrip = 100 * time.Millisecond
	maxAdvice        = 250 * time.Millisecond // No wait counts as longer.
	maxDeferral      = 2 * time.Second

	callsPerRetry = 4
	maxBudget     = 16 * callsPerRetry
)

// pacing says when a connection sends. The numbered rules are those of docs/protocol.md.
type pacing struct {
	wait, roundTrip, lastRoundTrip time.Duration
	budget                         int // In quarters of a retry.
}

func newPacing() pacing {
	return pacing{wait: 10 * time.Millisecond, roundTrip: 5 * time.Millisecond,
		lastRoundTrip: longestRoundTrip, budget: maxBudget}
}

// Rule 2. A stall makes one sample late, and a queue in the network makes them all late.
// So does a pause of this process, which the cap keeps from delaying retries for long.
func (p *pacing) onAdvice(roundTrip, wait time.Duration) {
	roundTrip = least(roundTrip, longestRoundTrip)
	p.wait, p.roundTrip, p.lastRoundTrip = wait, least(roundTrip, p.lastRoundTrip), roundTrip
}

func (p *pacing) margin() time.Duration  { return 2 * p.roundTrip }
func (p *pacing) timeout() time.Duration { return p.wait + p.margin() }

// Rule 3.
func (p *pacing) spacing() time.Duration { return p.timeout() / 3 }

// Rule 5. random spreads a fleet out, by up to a quarter either way.
func (p *pacing) backoff(waited time.Duration, random uint64) time.Duration {
	const steps = 1024
	usual := least(most(waited, least(4*p.timeout(), shortestBackoff)), longestBackoff)
	return most(usual*3/4+usual*time.Duration(random%steps)/(2*steps), p.timeout())
}

// Rule 4: each new call earns a quarter of an early retry.
func (p *pacing) earn() {
	if p.budget < maxBudget {
		p.budget++
	}
}

func (p *pacing) trySpend() bool {
	if p.budget < callsPerRetry {
		return false
	}
	p.budget -= callsPerRetry
	return true
}
