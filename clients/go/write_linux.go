package tidelock

import (
	"net"
	"net/netip"
	"syscall"
)

// writeUnlessFull is needed because Go's own write waits for room in the buffer. Linux takes an IPv4
// address on a socket of either family.
func writeUnlessFull(socket *net.UDPConn, datagram []byte, to netip.AddrPort) error {
	raw, err := socket.SyscallConn()
	if err != nil || to.Addr().Zone() != "" { // Only Go's own write looks a zone up.
		_, err = socket.WriteToUDPAddrPort(datagram, to)
		return err
	}
	var address syscall.Sockaddr
	if ip := to.Addr().Unmap(); ip.Is4() {
		address = &syscall.SockaddrInet4{Port: int(to.Port()), Addr: ip.As4()}
	} else {
		address = &syscall.SockaddrInet6{Port: int(to.Port()), Addr: ip.As16()}
	}
	_ = raw.Control(func(fd uintptr) { err = syscall.Sendto(int(fd), datagram, 0, address) })
	if err == syscall.EAGAIN {
		return errFull
	}
	return err
}
