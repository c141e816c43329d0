//go:build !linux

package tidelock

import (
	"net"
	"net/netip"
)

// Only Linux is known to charge a socket for the datagrams that wait for ARP.
func writeUnlessFull(socket *net.UDPConn, datagram []byte, to netip.AddrPort) error {
	_, err := socket.WriteToUDPAddrPort(datagram, to)
	return err
}
