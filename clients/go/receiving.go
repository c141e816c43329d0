package tidelock

import (
	"net/netip"

	"tidelock/internal/seal"
)

func (c *connection) keepReceiving() {
	buffer := make([]byte, seal.MaxDatagram)
	for !isClosed(c.closed) {
		if size, from, err := c.socket.ReadFromUDPAddrPort(buffer); err == nil {
			c.receive(from, buffer[:size])
		}
	}
}

// receive accepts an authentic datagram from any address.
func (c *connection) receive(from netip.AddrPort, datagram []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hello := c.channel.AnswerChallenge(datagram); hello != nil {
		_, _ = c.socket.WriteToUDPAddrPort(hello, from)
		return
	}
	now := Now()
	wantedHello := c.channel.WantsHello()
	if messages := c.channel.Open(datagram); messages != nil {
		c.dispatcher.receive(messages, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), now)
		nudge(c.wake)
	} else if wantedHello && !c.channel.WantsHello() {
		c.dispatcher.startOver()
		nudge(c.wake)
	}
	if c.channel.Connected() {
		c.rejectedAt = never
	} else if c.rejectedAt == never && c.channel.Complaint() != "" {
		c.rejectedAt = now
	}
}
