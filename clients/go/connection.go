package tidelock

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"tidelock/internal/seal"
)

const (
	maxRequest  = 1200
	keyInterval = 250 * time.Millisecond
	// Anyone can forge a rejection, so a real sequencer gets this long to contradict it.
	benefitOfTheDoubt = 300 * time.Millisecond
)

// A connection sends each call until it has an answer that is proven saved, and finds the active
// sequencer. One goroutine sends (sending.go) and one receives (receiving.go).
type connection struct {
	config   Config
	resolver *resolver
	socket   *net.UDPConn
	wake     chan struct{} // For the sender.
	closed   chan struct{}

	mu       sync.Mutex
	channel  *seal.Channel
	policy   retryPolicy
	calls    []*pending // Oldest first.
	lastCall uint64
	waiters  map[Token]chan struct{}

	sequencers []netip.AddrPort // Every address that their names have now.
	active     netip.AddrPort   // The sequencer that brought the newest slot.
	newestSlot uint64
	lastHeard  Instant // From the active sequencer, with proof.
	signOfLife Instant // The last, from any.
	spokeAt    Instant // Zero after news that calls for sending at once.
	overRateAt Instant
	rejectedAt Instant // Zero unless it has been rejected, and never welcomed.
	retryAt    Instant // Nothing is sent again before this.
	// While nobody answers, datagrams go to every sequencer, and only one call is retried. So
	// an outage costs the same however many calls pile up.
	probing bool
	// Once welcomed, only these get a hello: behind a NAT, another's welcome may undo the one we need.
	rejectedBy map[netip.AddrPort]bool
}

type pending struct {
	id         uint64
	message    []byte
	answer     chan result // Closed if the client is rejected.
	urgent     bool
	out        bool // It has been sent since the last startOver.
	firstDelay time.Duration

	began                        Instant // When it was first sent; until then, never.
	lastSent, retryAt, retriedAt Instant
}

func dial(config Config) (*connection, error) {
	sequencers, err := config.check()
	if err != nil {
		return nil, err
	}
	key, err := seal.ReadKey(config.KeyFile)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	c := &connection{
		config: config, resolver: newResolver(sequencers), socket: socket,
		wake: make(chan struct{}, 1), closed: make(chan struct{}),
		channel: seal.NewChannel(key, randomBytes(), uint64(randomOpaque()/2)),
		policy:  newRetryPolicy(),
		waiters: map[Token]chan struct{}{}, retryAt: never,
		rejectedBy: map[netip.AddrPort]bool{},
	}
	go c.followKey()
	c.resolver.start(c.closed, c.setSequencers)
	go c.keepSending()
	go c.keepReceiving()
	return c, nil
}

func (c *connection) setSequencers(addresses []netip.AddrPort) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sequencers = addresses
	if len(addresses) > 0 && !hasAddress(addresses, c.active) {
		c.startOver(addresses[0])
	}
}

func (c *connection) close() {
	close(c.closed)
	c.socket.Close()
}

// call returns the result, or nil if it gave up. Then a copy may still arrive.
func (c *connection) call(ctx context.Context, r request) result {
	body := encode(r)
	if len(body) > maxRequest {
		return failed{failedInvalid, fmt.Sprintf("the request is %d bytes long; a name may have 255, "+
			"a value 256, and names taken together 700", len(body))}
	}
	p := c.begin(string(body), isUrgent(r))
	select {
	case r := <-p.answer:
		return r
	case <-ctx.Done():
	case <-c.closed:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.remove(p.id) == nil {
		return <-p.answer // It came at the last moment.
	}
	return nil
}

func (c *connection) begin(body string, urgent bool) *pending {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastCall++
	p := &pending{id: c.lastCall, message: encode[toSequencer](call{c.lastCall, body}),
		answer: make(chan result, 1), urgent: urgent, began: never}
	c.calls = append(c.calls, p)
	nudge(c.wake)
	return p
}

// congested is true while answers are so late that more calls would only wait somewhere else.
func (c *connection) congested() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var oldest wait
	if len(c.calls) > 0 {
		oldest = c.waitOf(c.calls[0], Now())
	}
	return c.policy.pause(oldest) > 0
}

func (c *connection) waitOf(p *pending, until Instant) wait {
	return wait{until.Sub(least(p.began, until)), c.signOfLife <= p.began}
}

func (c *connection) remove(id uint64) *pending {
	for i, p := range c.calls {
		if p.id == id {
			c.calls = append(c.calls[:i], c.calls[i+1:]...)
			return p
		}
	}
	return nil
}

// awaitTurn gives a signal at each notice that the turn of place has come, until forget is called.
func (c *connection) awaitTurn(place Token) (signal <-chan struct{}, forget func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiters[place] = make(chan struct{}, 1)
	return c.waiters[place], func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.waiters, place)
	}
}

// silence explains a call that had no result, as ErrNotExecuted or ErrUnknown.
func (c *connection) silence(ctx context.Context, code Code) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	cause := "no answer in time from " + c.resolver.describe() + "; see `tidelock status`"
	switch {
	case c.rejectedAt != 0:
		return &Error{Code: ErrRejected, Message: c.channel.Complaint(), cause: ctx.Err()}
	case isClosed(c.closed):
		cause = "the client is closed"
	case ctx.Err() == context.Canceled:
		cause = "the call was cancelled"
	case c.channel.Complaint() != "":
		cause = c.channel.Complaint()
	case c.overRateAt != 0 && Now().Sub(c.overRateAt) < c.config.RetryFor:
		cause = "this client, or its principal, is over its rate of calls; see `tidelock principals`"
	}
	if code == ErrUnknown {
		return &Error{Code: code, Message: "the request may or may not have taken effect: " + cause, cause: ctx.Err()}
	}
	return &Error{Code: code, Message: "nothing was done: " + cause, cause: ctx.Err()}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
