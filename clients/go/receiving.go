package tidelock

import (
	"errors"
	"net"
	"net/netip"

	"tidelock/internal/seal"
)

const socketBuffers = 2 << 20 // For a whole stream of calls, and their answers. The system may give less.

func (c *connection) keepReceiving(socket *net.UDPConn) {
	_ = socket.SetReadBuffer(socketBuffers)
	_ = socket.SetWriteBuffer(socketBuffers)
	for buffer := make([]byte, seal.MaxDatagram); ; {
		size, from, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			c.receive(socket, from, buffer[:size])
		}
	}
}

// receive accepts an authentic datagram from any address.
func (c *connection) receive(socket *net.UDPConn, from netip.AddrPort, datagram []byte) {
	c.lock()
	defer c.unlock()
	if socket != c.socket || c.stopped {
		c.spares.noteDatagram(socket)
		return
	}
	c.stopProbing()
	c.refused = nil
	if hello := c.channel.AnswerChallenge(datagram); hello != nil {
		c.write(hello, from)
		return
	}
	now, source := c.now, netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
	if wait, ok := c.channel.ReadAppointment(datagram); ok {
		c.dispatcher.frontends.stayWith(source)
		c.dispatcher.startOverAt(now.Add(wait))
		c.dispatcher.lastRefusal = &refusal{deferredOverloaded, now}
		return
	}
	wantedHello := c.channel.WantsHello()
	if messages := c.channel.Open(datagram); messages != nil {
		c.moves, c.heardAt = 0, now
		c.spares.close()
		c.dispatcher.receive(messages, source, now)
	} else if wantedHello && !c.channel.WantsHello() {
		c.dispatcher.startOverAt(longAgo)
		c.dispatcher.isNewcomer = false
	}
	if c.rejection() == "" {
		c.rejectedAt = never
	} else if c.rejectedAt == never {
		c.rejectedAt = now
	}
}

// rejection says why this client cannot be served, or is empty.
func (c *connection) rejection() string {
	if c.dispatcher.serversAreTooOld {
		return "the cluster's servers run release 0.2.0, which this client cannot use; upgrade them"
	}
	if c.channel.Connected() {
		return ""
	}
	return c.channel.Complaint()
}
