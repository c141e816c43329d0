package tidelock

import (
	"net/netip"

	"tidelock/internal/seal"
)

func (c *connection) keepSending() {
	var keyReadAt Instant
	for next := never; nap(next.Sub(Now()), c.wake, c.closed); next = c.advance() {
		if Now().Sub(keyReadAt) >= keyInterval {
			keyReadAt = Now()
			c.reloadKey()
		}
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
	if c.retryAt <= now {
		c.retry(now)
	}
	var messages []byte
	for _, p := range c.calls {
		if p.sent {
			continue
		}
		if len(messages)+len(p.message) > seal.MaxMessages {
			c.send(messages)
			messages = nil
		}
		messages, p.sent = append(messages, p.message...), true
	}
	if messages != nil {
		c.send(messages)
	}
	return c.retryAt
}

// Each call has its own chance of a welcome, in case the key file has been put right.
func (c *connection) giveUp(now Instant) {
	for len(c.calls) > 0 && now.Sub(c.calls[0].began) > benefitOfTheDoubt {
		close(c.remove(c.calls[0].id).answer)
	}
}

func (c *connection) retry(now Instant) {
	oldest := c.calls[0]
	if retriedInVain := oldest.retryAt <= now && oldest.retriedAt > c.lastHeard; retriedInVain || c.probing {
		c.probing, c.retryAt = true, now.Add(c.policy.later(now.Sub(oldest.began)))
		c.send(oldest.message)
		return
	}
	c.retryAt = never
	for _, p := range c.calls {
		if p.retryAt <= now {
			p.sent, p.retriedAt, p.retryAt = false, now, now.Add(c.policy.later(now.Sub(p.began)))
		}
		c.retryAt = least(c.retryAt, p.retryAt)
	}
}

func (c *connection) send(messages []byte) {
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
