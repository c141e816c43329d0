package tidelock

import (
	"net/netip"

	"tidelock/internal/seal"
)

func (c *connection) keepReceiving() {
	buffer := make([]byte, seal.MaxDatagram)
	for !isClosed(c.closed) {
		size, from, err := c.socket.ReadFromUDPAddrPort(buffer)
		for _, sequencer := range c.sequencers {
			if err == nil && unmapped(from) == sequencer {
				c.receive(sequencer, buffer[:size])
			}
		}
	}
}

func (c *connection) receive(from netip.AddrPort, datagram []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := Now()
	wantedHello := c.channel.WantsHello()
	messages := c.channel.Open(datagram)
	if c.channel.Connected() {
		c.rejectedAt = 0
	} else if c.rejectedAt == 0 && c.channel.Complaint() != "" {
		c.rejectedAt = now
	}
	welcomed := messages == nil && wantedHello && !c.channel.WantsHello()
	if welcomed || messages != nil {
		delete(c.rejectedBy, from)
	} else if c.channel.Complaint() != "" {
		c.rejectedBy[from] = true
	}
	if welcomed {
		c.startOver(from, now)
	}
	c.onMessages(from, messages, now)
}

func (c *connection) onMessages(from netip.AddrPort, messages []byte, now Instant) {
	proven := false
	for _, message := range decodeEach[toClient](messages) {
		switch message := message.(type) {
		case certificate:
			if proven = message.provesSaved(c.config.Replicas); proven {
				c.onSaved(from, message.Slot, now)
			}
		case answer:
			if proven {
				c.onAnswer(message, now)
			}
		case refusal:
			if from == c.active {
				c.onRefusal(message, now)
			}
		}
	}
}

func (c *connection) onSaved(from netip.AddrPort, slot uint64, now Instant) {
	if slot > c.newestSlot {
		c.newestSlot = slot
	} else if from != c.active {
		return // An old answer from a deposed sequencer is good, but no reason to go back to it.
	}
	c.lastHeard = now
	if from != c.active {
		c.startOver(from, now)
	} else if c.probing {
		// A stall is over. The answers to the other calls are probably just behind this one.
		c.probing, c.retryAt = false, now.Add(c.policy.firstDelay())
		nudge(c.wake)
	}
}

// startOver sends every call afresh to a sequencer that probably has none of them.
func (c *connection) startOver(sequencer netip.AddrPort, now Instant) {
	c.active, c.probing, c.retryAt = sequencer, false, now.Add(c.policy.firstDelay())
	for _, p := range c.calls {
		p.sent, p.retryAt, p.retriedAt = false, c.retryAt, 0
	}
	nudge(c.wake)
}

func (c *connection) onAnswer(a answer, now Instant) {
	if a.Call == 0 {
		if n, ok := decode[notice]([]byte(a.Body)); ok {
			nudge(c.waiters[n.(yourTurn).Place])
		}
	} else if r, ok := decode[result]([]byte(a.Body)); ok {
		if p := c.remove(a.Call); p != nil {
			c.policy.record(now.Sub(p.began), p.firstDelay)
			p.answer <- r
		}
	}
}

func (c *connection) onRefusal(r refusal, now Instant) {
	for _, p := range c.calls {
		if p.id != r.Call {
			continue
		}
		if r.Reason == refusedOverRate {
			c.overRateAt = now
		}
		if r.Reason != refusedByStandby {
			if p.retryAt = now.Add(c.policy.whenOverloaded(now.Sub(p.began))); c.probing {
				c.retryAt = p.retryAt
			}
		} else if !c.probing {
			c.probing, c.retryAt = true, now
			nudge(c.wake)
		}
	}
}
