package tidelock

import (
	"net/netip"

	"tidelock/internal/seal"
)

func (c *connection) keepSending() {
	for next := never; nap(next.Sub(Now()), c.wake, c.closed); next = c.advance() {
	}
}

// followKey has a goroutine of its own, since a read from a hung mount must not stop renewals.
func (c *connection) followKey() {
	for nap(keyInterval, nil, c.closed) {
		c.reloadKey()
	}
}

// A file that is unusable is ignored: the key that we have may go on working.
func (c *connection) reloadKey() {
	if key, err := seal.ReadKey(c.config.KeyFile); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.channel.Rekey(key)
	}
}

// advance sends all that is due, in as few datagrams as it can, and says when more will be.
func (c *connection) advance() Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := Now()
	if c.rejectedAt != 0 && now.Sub(c.rejectedAt) > benefitOfTheDoubt {
		c.giveUp(now)
	}
	if len(c.calls) == 0 {
		c.probing, c.retryAt = false, never
		return never
	}
	if oldest := c.calls[0]; oldest.began <= c.spokeAt {
		if resumeAt := c.spokeAt.Add(c.policy.pause(c.waitOf(oldest, c.spokeAt))); now < resumeAt {
			return resumeAt
		}
	}
	var messages []byte
	for _, p := range append(c.retries(now), c.firstTries(now)...) {
		if len(messages)+len(p.message) > seal.MaxMessages {
			c.send(messages, now)
			messages = nil
		}
		messages, p.lastSent = append(messages, p.message...), now
	}
	if messages != nil {
		c.send(messages, now)
	}
	return c.retryAt
}

// Each call has its own chance of a welcome, in case the key file has been put right.
func (c *connection) giveUp(now Instant) {
	for len(c.calls) > 0 && now.Sub(c.calls[0].began) > benefitOfTheDoubt {
		close(c.remove(c.calls[0].id).answer)
	}
}

func (c *connection) firstTries(now Instant) (due []*pending) {
	for _, p := range c.calls {
		if p.out {
			continue
		}
		p.out, p.began, p.firstDelay = true, least(p.began, now), c.policy.firstDelay()
		p.retryAt, p.retriedAt = now.Add(p.firstDelay), 0
		if due = append(due, p); !c.probing {
			c.retryAt = least(c.retryAt, p.retryAt)
		}
	}
	return due
}

func (c *connection) retries(now Instant) (due []*pending) {
	if now < c.retryAt {
		return nil
	}
	nextTry := func(p *pending) Instant { return now.Add(jittered(c.policy.later(c.waitOf(p, now)))) }
	oldest := c.calls[0]
	if retriedInVain := oldest.retryAt <= now && oldest.retriedAt > c.lastHeard; retriedInVain || c.probing {
		c.probing, c.retryAt = true, nextTry(oldest)
		return c.scout()
	}
	c.retryAt = never
	for _, p := range c.calls {
		if !p.out {
			break
		}
		if p.retryAt <= now {
			due, p.retriedAt, p.retryAt = append(due, p), now, nextTry(p)
		}
		c.retryAt = least(c.retryAt, p.retryAt)
	}
	return due
}

// scout gives the call to probe with, if any is out. The oldest may be in a long queue that an
// urgent one would pass, had it not been lost.
func (c *connection) scout() (scout []*pending) {
	for _, p := range c.calls {
		if p.out && (scout == nil || p.urgent && !scout[0].urgent) {
			scout = []*pending{p}
		}
	}
	return scout
}

func (c *connection) send(messages []byte, now Instant) {
	c.spokeAt = now
	for _, to := range c.sequencers {
		if c.probing || to == c.active {
			c.sendTo(to, messages)
		}
	}
}

// A datagram that cannot be sent is like one that is lost.
func (c *connection) sendTo(to netip.AddrPort, messages []byte) {
	if !c.channel.Welcomed() || c.rejectedBy[to] {
		_, _ = c.socket.WriteToUDPAddrPort(c.channel.Hello(), to)
	}
	if c.channel.Ready() {
		_, _ = c.socket.WriteToUDPAddrPort(c.channel.Seal(messages), to)
	}
}
