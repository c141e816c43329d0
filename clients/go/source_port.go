package tidelock

import (
	"net"
	"net/netip"
	"time"
)

const probeInterval = 150 * time.Millisecond

// A load balancer keeps a source port with one backend, even a dead one. So after a silence a connection
// probes from a spare port, and moves there if only that one is answered. See "Source ports" in
// docs/internals/protocol.md.
type sourcePort struct {
	socket, spare *net.UDPConn
	spareAnswered bool
	probeAt       Instant // Never while no datagram awaits an answer.
	moves         int     // Since the last messages. Each costs a handshake, so each delays the next.
}

// seekWorkingPort comes before each send, unless the frontends are reached directly. The caller holds mu.
func (c *connection) seekWorkingPort(to netip.AddrPort, now Instant) {
	if c.spareAnswered {
		c.socket, c.spare = c.spare, c.socket
		c.moves++
		c.stopProbing()
	}
	if c.probeAt == never {
		c.probeAt = now.Add(time.Duration(1+c.moves) * probeInterval)
	}
	if now < c.probeAt || isClosed(c.closed) {
		return
	}
	c.stopProbing()
	c.probeAt = now.Add(probeInterval)
	if spare, err := net.ListenUDP("udp", nil); err == nil { // Otherwise the present port may yet work.
		c.spare = spare
		go c.keepReceiving(spare)
		_, _ = spare.WriteToUDPAddrPort(c.channel.Probe(), to)
	}
}

// write never waits. Datagrams for a dead machine on our subnet wait 3 s for ARP in their socket's buffer,
// so a full buffer moves the connection to a new port. A rejection then starts the handshake for that.
func (c *connection) write(datagram []byte, to netip.AddrPort) {
	if isFull := writeUnlessFull(c.socket, datagram, to); !isFull || isClosed(c.closed) {
		return
	}
	if fresh, err := net.ListenUDP("udp", nil); err == nil {
		c.socket.Close()
		c.socket = fresh
		go c.keepReceiving(fresh)
		writeUnlessFull(fresh, datagram, to)
	}
}

func (p *sourcePort) stopProbing() {
	if p.spare != nil {
		p.spare.Close()
	}
	p.spare, p.spareAnswered, p.probeAt = nil, false, never
}
