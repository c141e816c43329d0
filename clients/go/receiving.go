package tidelock

import (
	"fmt"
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
	if c.rejection() == "" {
		c.rejectedAt = never
	} else if c.rejectedAt == never {
		c.rejectedAt = now
	}
}

// rejection says why this client cannot be served, or is empty.
func (c *connection) rejection() string {
	if size := c.dispatcher.otherSize; size != 0 {
		return fmt.Sprintf("the cluster has %d replicas, and this client's configuration has another number; "+
			"set replicas = %[1]d in it", size)
	}
	if c.channel.Connected() {
		return ""
	}
	return c.channel.Complaint()
}
