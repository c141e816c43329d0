package tidelock

import (
	"context"
	"net"
	"net/netip"
	"time"

	"tidelock/internal/seal"
)

const (
	maxRequest  = 1200
	keyInterval = 250 * time.Millisecond
	// Anyone can forge a rejection, so a real frontend gets this long to contradict it.
	benefitOfTheDoubt = 300 * time.Millisecond
)

// A connection gives a dispatcher a socket, encryption and a loop. sending.go sends, and a goroutine
// receives (receiving.go).
type connection struct {
	config   Config
	resolver *resolver
	siblings *siblings
	closed   chan struct{}

	loop // It guards the rest.
	sourcePort
	channel      *seal.Channel
	dispatcher   *dispatcher
	takenUp      *[]netip.AddrPort // Of what the siblings have learned.
	waiters      map[Token]*waiterSeat
	gangOffers   map[Token]chan struct{} // By the token of a waiting gang's lease.
	holders      map[Token]*upkeep
	rejectedAt   Instant // Never, unless it has been rejected and not welcomed.
	keyChangedAt Instant
	keyProblem   string // Why the key file is being ignored, or empty.

	releaseTimeout keyRetry // Of all releases, or a dead key would delay each batch anew.
}

func dial(config Config) (*connection, error) {
	names, err := config.check()
	if err != nil {
		return nil, err
	}
	if config.KeyFile, err = absolute(config.KeyFile, "key"); err != nil {
		return nil, err
	}
	if err := seal.RequireAlgorithms(); err != nil {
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
		config: config, resolver: newResolver(names, len(config.Proxies)),
		sourcePort: sourcePort{socket: socket, probeAt: never, heardAt: longAgo},
		closed:     make(chan struct{}), loop: loop{now: longAgo, wakeAt: never},
		channel: seal.NewChannel(key, randomBytes(), seal.FirstHello(uint64(randomOpaque()))),
		waiters: map[Token]*waiterSeat{}, gangOffers: map[Token]chan struct{}{},
		holders: map[Token]*upkeep{}, rejectedAt: never, keyChangedAt: longAgo,
	}
	frontends := newFrontendList(knownFrontends{}, uint64(randomOpaque()))
	frontends.zone = config.zone()
	c.dispatcher = newDispatcher(frontends, c.sendDatagram, c.onNotice)
	c.dispatcher.isNewcomer = true
	c.siblings = joinSiblings(config)
	c.shareFrontends()
	return c, nil
}

// open starts the goroutines, once the loop has its advance.
func (c *connection) open() {
	c.followKey()
	c.resolver.rests = c.isRouted
	c.resolver.start(c.closed, func(known knownFrontends) { c.do(func() { c.setKnown(known) }) })
	go c.keepReceiving(c.socket)
}

func (c *connection) close() {
	c.siblings.leave()
	close(c.closed)
	c.stopped = true
	c.spares.close()
	c.socket.Close()
}

// cancel ends a call, if one is out. A copy may still arrive.
func (c *connection) cancel(call *uint64) {
	if *call != 0 {
		c.dispatcher.remove(*call)
		*call = 0
	}
}

func (c *connection) onNotice(n notice) {
	switch n := n.(type) {
	case offerNotice:
		if waiter := c.waiters[n.Waiter]; waiter != nil {
			nudge(waiter.offer)
		} else if offer := c.gangOffers[n.Waiter]; offer != nil {
			nudge(offer)
		}
	case renewNow:
		if holder := c.holders[n.Lease]; holder != nil {
			holder.askNow()
		}
	}
}

// isOverRate says whether a frontend has held a call back for the sake of a rate in the last second.
func (c *connection) isOverRate() bool {
	refused := c.dispatcher.lastRefusal
	return refused != nil && refused.reason == deferredOverRate && c.now.Sub(refused.at) < time.Second
}

// silence explains a call that had no result, as ErrNotExecuted or ErrUnknown. It runs outside the loop.
func (c *connection) silence(ctx context.Context, code Code) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	cause := "no answer in time from " + c.resolver.describe() + c.describeRefusal() + "; see `tidelock status`"
	refused := c.dispatcher.lastRefusal
	refusedLately := refused != nil && Now().Sub(refused.at) < c.config.RetryFor
	switch {
	case c.rejectedAt != never:
		return &Error{Code: ErrRejected, Message: c.withKeyProblem(c.rejection()), cause: ctx.Err()}
	case isClosed(c.closed):
		cause = "the client is closed"
	case ctx.Err() == context.Canceled:
		cause = "the call was cancelled"
	case c.channel.Complaint() != "":
		cause = c.channel.Complaint()
	case refusedLately && refused.reason == deferredOverRate:
		cause = "this client, or its principal, is over its rate of calls; see `tidelock principals`"
	case refusedLately:
		cause = "the service is overloaded; `tidelock status` names the busiest hosts"
	}
	cause = c.withKeyProblem(cause)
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
