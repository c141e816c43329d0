package tidelock

import (
	"net"
	"net/netip"
	"reflect"
	"time"
)

const (
	mostSpares   = 10
	spareRenewal = 30 * time.Second // A NAT forgets a silent pair in this time.
)

type spare struct {
	socket                   *net.UDPConn
	targets                  []netip.AddrPort
	awaitsAnswer, isAnswered bool
}

// sparePorts has the sockets from which a connection probes during a silence. They are few, and each keeps to
// its targets, since a NAT holds a port for every pair of a source and a destination.
type sparePorts struct {
	all     []*spare // The least recently used is first.
	renewAt Instant
}

// probe does nothing if no socket is to be had. A new one is given to receive.
func (s *sparePorts) probe(targets []netip.AddrPort, datagram []byte, now Instant, receive func(*net.UDPConn)) {
	var next *spare
	if len(s.all) < mostSpares || now >= s.renewAt {
		socket, err := net.ListenUDP("udp", nil)
		if err != nil {
			return
		}
		go receive(socket)
		if next, s.renewAt = (&spare{socket: socket}), now.Add(spareRenewal); len(s.all) == mostSpares {
			s.take(0).socket.Close()
		}
	} else {
		next = s.take(s.firstFor(targets))
	}
	next.targets, next.awaitsAnswer = targets, true
	s.all = append(s.all, next)
	for _, target := range targets {
		_ = writeUnlessFull(next.socket, datagram, target)
	}
}

func (s *sparePorts) firstFor(targets []netip.AddrPort) int {
	for i, each := range s.all {
		if reflect.DeepEqual(each.targets, targets) {
			return i
		}
	}
	return 0
}

func (s *sparePorts) take(index int) *spare {
	taken := s.all[index]
	s.all = append(s.all[:index], s.all[index+1:]...)
	return taken
}

func (s *sparePorts) noteDatagram(socket *net.UDPConn) {
	for _, each := range s.all {
		each.isAnswered = each.isAnswered || each.awaitsAnswer && each.socket == socket
	}
}

// answered is nil unless a probe has been answered.
func (s *sparePorts) answered() *spare {
	for _, each := range s.all {
		if each.isAnswered {
			return each
		}
	}
	return nil
}

func (s *sparePorts) ignoreAnswers() {
	for _, each := range s.all {
		each.awaitsAnswer, each.isAnswered = false, false
	}
}

func (s *sparePorts) close() {
	for _, each := range s.all {
		each.socket.Close()
	}
	s.all = nil
}
