package tidelock

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var ctx = context.Background()

// patient describes the cluster in TIDELOCK_CONFIG, which `make test-clients` starts.
func patient(t *testing.T) Config {
	config, err := LoadConfig(os.Getenv("TIDELOCK_CONFIG"))
	if err != nil {
		t.Fatal("run this with `make test-clients`, or set TIDELOCK_CONFIG: ", err)
	}
	config.RetryFor = time.Minute
	return config
}

func connect(t *testing.T, config Config) *Client {
	client := must(New(config))
	t.Cleanup(client.Close)
	return client
}

// A relay stands between one client and the sequencers, and can lose either direction. It
// translates addresses, so the client follows no route past it.
type relay struct {
	loseRequests, loseAnswers atomic.Bool
	requests                  atomic.Int64
	longest                   atomic.Int64 // If it is not zero, longer datagrams are lost.
	tooLong, answerPieces     atomic.Int64
}

func (r *relay) fits(datagram []byte) bool {
	const firstPieceToClient = 0x84
	if len(datagram) > 3 && datagram[3] == firstPieceToClient {
		r.answerPieces.Add(1)
	}
	if longest := r.longest.Load(); longest > 0 && int64(len(datagram)) > longest {
		r.tooLong.Add(1)
		return false
	}
	return true
}

// behindRelay gives a client that has registered.
func behindRelay(t *testing.T, config Config) (*Client, *relay) {
	r := &relay{}
	sequencers := config.Sequencers
	listen := func() *net.UDPConn {
		socket := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		t.Cleanup(func() { socket.Close() })
		return socket
	}
	var client atomic.Value
	back, fronts := listen(), map[netip.AddrPort]*net.UDPConn{}
	config.Sequencers, config.Proxies = nil, nil
	for _, sequencer := range sequencers {
		sequencer, front := netip.MustParseAddrPort(sequencer), listen()
		fronts[sequencer], config.Sequencers = front, append(config.Sequencers, front.LocalAddr().String())
		go eachDatagram(front, func(datagram []byte, from netip.AddrPort) {
			client.Store(from)
			if r.requests.Add(1); !r.loseRequests.Load() && r.fits(datagram) {
				_, _ = back.WriteToUDPAddrPort(datagram, sequencer)
			}
		})
	}
	go eachDatagram(back, func(datagram []byte, from netip.AddrPort) {
		if !r.loseAnswers.Load() && fronts[from] != nil && r.fits(datagram) { // Others write to the port's last owner.
			_, _ = fronts[from].WriteToUDPAddrPort(datagram, client.Load().(netip.AddrPort))
		}
	})
	c := connect(t, config)
	eventually(t, func() bool { return errors.Is(c.Release(ctx, Handle{}), ErrGone) })
	return c, r
}

func locked[T any](mu *sync.Mutex, value *T) T {
	mu.Lock()
	defer mu.Unlock()
	return *value
}

// inLoop reads or changes a client's state.
func inLoop[T any](c *Client, event func() T) (value T) {
	c.session.do(func() { value = event() })
	return value
}

func identityOf(c *Client) *identity { return locked(&c.session.mu, &c.session.identity) }

func eachDatagram(socket *net.UDPConn, use func([]byte, netip.AddrPort)) {
	for buffer := make([]byte, 2000); ; {
		size, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		use(buffer[:size], from)
	}
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("it never happened")
		}
	}
}

func failsAs(t *testing.T, err error, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func errOf[T any](_ T, err error) error { return err }

// later runs a call in the background, and gives a function that waits for its result.
func later[T any](call func() (T, error)) func() (T, error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	return func() (T, error) { err := <-done; return value, err }
}
