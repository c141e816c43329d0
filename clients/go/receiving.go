package tidelock

import (
	"net/netip"

	"tidelock/internal/seal"
)

func (c *connection) keepReceiving() {
	buffer := make([]byte, seal.MaxDatagram)
	for !isClosed(c.closed) {
		if size, from, err := c.socket.ReadFromUDPAddrPort(buffer); err == nil {
			c.receive(unmapped(from), buffer[:size])
		}
	}
}

func (c *connection) receive(from netip.AddrPort, datagram []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !hasAddress(c.sequencers, from) {
		return
	}
	if hello := c.channel.AnswerChallenge(datagram); hello != nil {
		_, _ = c.socket.WriteToUDPAddrPort(hello, from)
		return
	}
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
		c.startOver(from)
	} else if messages != nil {
		c.onMessages(from, messages, now)
	}
}

func (c *connection) onMessages(from netip.AddrPort, messages []byte, now Instant) {
	c.signOfLife = now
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
		c.startOver(from)
	} else if c.probing {
		// A stall is over. The answers to the other calls are probably just behind this one.
		c.probing, c.spokeAt, c.retryAt = false, 0, now.Add(c.policy.firstDelay())
		nudge(c.wake)
	}
}

// startOver sends every call afresh to a sequencer that probably has none of them.
func (c *connection) startOver(sequencer netip.AddrPort) {
	c.active, c.probing, c.spokeAt, c.retryAt = sequencer, false, 0, never
	for _, p := range c.calls {
		p.out = false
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
			c.learnFrom(p, now)
			p.answer <- r
		}
	}
}

func (c *connection) learnFrom(answered *pending, now Instant) {
	if answered.began == never {
		return
	}
	c.policy.record(now.Sub(answered.began), now.Sub(answered.lastSent), answered.firstDelay)
	if len(c.calls) == 0 {
		return
	}
	// If a call that was sent later has been answered, the oldest was probably lost and not queued.
	if oldest := c.calls[0]; oldest.out && oldest.lastSent < answered.began {
		oldest.retryAt = least(oldest.retryAt, now.Add(c.policy.firstDelay()))
		c.retryAt = least(c.retryAt, oldest.retryAt)
	}
	nudge(c.wake) // A pause may be over, too.
}

func (c *connection) onRefusal(r refusal, now Instant) {
	for _, p := range c.calls {
		if p.id != r.Call || !p.out {
			continue
		}
		if r.Reason == refusedOverRate {
			c.overRateAt = now
		}
		if r.Reason != refusedByStandby {
			if p.retryAt = now.Add(jittered(c.policy.whenOverloaded(now.Sub(p.began)))); c.probing {
				c.retryAt = p.retryAt
			}
		} else if !c.probing {
			c.probing, c.spokeAt, c.retryAt = true, 0, now
			nudge(c.wake)
		}
	}
}
