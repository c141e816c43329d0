package tidelock

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	probeInterval = 150 * time.Millisecond
	routeLasts    = 25 * time.Second // Without a message. Check-ins are more frequent.
)

var errFull = errors.New("the socket's buffer is full")

// A load balancer keeps a source port with one backend, even a dead one. So after a silence a connection
// probes from a spare port, and moves there if only that one is answered. Every second probe goes to the
// addresses of the other family, if there are any. See "Source ports" in docs/internals/protocol.md.
type sourcePort struct {
	socket  *net.UDPConn
	spares  sparePorts
	probeAt Instant // Never while no datagram awaits an answer.
	moves   int     // Since the last messages. Each costs a handshake, so each delays the next.

	known             knownFrontends // Of both families.
	usesIPv6          bool
	probesOtherFamily bool
	heardAt           Instant
	refusedTo         netip.AddrPort
	refused           error // Why this machine could not send, if nothing has come since.
}

func (k knownFrontends) ofFamily(ipv6 bool) knownFrontends {
	for _, addresses := range []*[]netip.AddrPort{&k.proxies, &k.sequencers} {
		var kept []netip.AddrPort
		for _, address := range *addresses {
			if address.Addr().Is6() == ipv6 {
				kept = append(kept, address)
			}
		}
		*addresses = kept
	}
	return k
}

// setKnown gives the dispatcher the addresses of one family, since a key works from one source address.
func (c *connection) setKnown(known knownFrontends) {
	count := func(k knownFrontends) int { return len(k.proxies) + len(k.sequencers) }
	if count(known) > 0 && count(known.ofFamily(c.usesIPv6)) == 0 {
		c.usesIPv6 = !c.usesIPv6
	}
	c.known = known
	c.dispatcher.setKnown(known.ofFamily(c.usesIPv6))
}

// isRouted says whether the cluster tells this connection of its frontends. It runs outside the loop.
func (c *connection) isRouted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.dispatcher
	return len(d.frontends.route) > 0 && d.searchingSince == never && c.heardAt > Now().Add(-routeLasts)
}

func (p *sourcePort) describeRefusal() string {
	if p.refused == nil {
		return ""
	}
	return fmt.Sprintf(" (cannot send to %v: %v)", p.refusedTo, p.refused)
}

// seekWorkingPort comes before each send, unless the frontends are reached directly. The caller holds mu.
func (c *connection) seekWorkingPort(to netip.AddrPort, now Instant) {
	if spare := c.spares.answered(); spare != nil {
		c.socket, spare.socket = spare.socket, c.socket
		c.moves++
		if spare.targets[0].Addr().Is6() != c.usesIPv6 {
			c.usesIPv6 = !c.usesIPv6
			c.setKnown(c.known)
		}
		c.stopProbing()
	}
	if c.probeAt == never {
		c.probeAt = now.Add(time.Duration(1+c.moves) * probeInterval)
	}
	if now < c.probeAt || isClosed(c.closed) {
		return
	}
	c.probeAt = now.Add(probeInterval)
	other := c.known.ofFamily(!c.usesIPv6)
	targets := append(other.proxies, other.sequencers...)
	if c.probesOtherFamily = !c.probesOtherFamily && len(targets) > 0; !c.probesOtherFamily {
		targets = []netip.AddrPort{to}
	}
	c.spares.probe(targets, c.channel.Probe(), now, c.keepReceiving)
}

// write never waits. Datagrams for a dead machine on our subnet wait 3 s for ARP in their socket's buffer,
// so a full buffer moves the connection to a new port. A rejection then starts the handshake for that.
func (c *connection) write(datagram []byte, to netip.AddrPort) {
	err := writeUnlessFull(c.socket, datagram, to)
	if err != nil {
		c.refused, c.refusedTo = err, to
	}
	if err != errFull || isClosed(c.closed) {
		return
	}
	if fresh, err := net.ListenUDP("udp", nil); err == nil {
		c.socket.Close()
		c.socket = fresh
		go c.keepReceiving(fresh)
		_ = writeUnlessFull(fresh, datagram, to)
	}
}

func (p *sourcePort) stopProbing() {
	p.spares.ignoreAnswers()
	p.probeAt = never
}
