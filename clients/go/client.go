// Package tidelock is a client for Tidelock, a replicated lease and lock service. It holds leases only
// on Linux; elsewhere it can read, watch, revoke and release.
//
//	lease, err := client.Acquire(ctx, "machine/7", tidelock.Options{TTL: 10 * time.Second})
//	if err != nil {
//		return err
//	}
//	defer lease.Release(ctx)
//	return work(lease.Context(), lease.Token()) // Cancelled as soon as the lease is in doubt.
//
// A call is retried until it has an answer, and takes effect at most once. It fails with an *Error,
// whose Code says whether it took effect.
package tidelock

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// A Client is a connection to a cluster. One is enough for a process: any goroutine may use it.
// Calls that overlap may take effect in any order.
type Client struct {
	session  *session
	open     context.Context // Until Close begins.
	stop     func()
	closing  sync.Once
	sentry   sentry
	rivals   rivals
	lanes    lanes
	gangs    gangCalls
	spenders rivals

	pagePieces atomic.Int32 // For the pages of a list after its first.
	adoptions  atomic.Int32 // That are under way.
}

// Open is New with the cluster's tidelock.toml as it stands.
func Open(configFile string) (*Client, error) {
	config, err := LoadConfig(configFile)
	if err != nil {
		return nil, err
	}
	return New(config)
}

// New sends nothing yet. It fails if the configuration or the key is unusable.
func New(config Config) (*Client, error) {
	connection, err := dial(config)
	if err != nil {
		return nil, fmt.Errorf("tidelock: %w", err)
	}
	open, stop := context.WithCancel(context.Background())
	return &Client{session: newSession(connection), open: open, stop: stop, lanes: newLanes()}, nil
}

// Close ends all waits, cancels the contexts of all leases, and gives the writes in flight up to a
// second to finish. It releases nothing, since the work may not have stopped: the leases expire.
func (c *Client) Close() {
	c.stop()
	c.sentry.close()
	c.closing.Do(c.session.leave)
}

// Get says who holds a name. Like every read, it reflects all calls that ended before it began.
func (c *Client) Get(ctx context.Context, name string) (NameInfo, error) {
	return c.GetAfter(ctx, name, 0)
}

// GetAfter gives the holders whose tokens are above after, or the first few if not all fit. To see
// all those of a shared name, pass the last token of each answer until an answer has none.
func (c *Client) GetAfter(ctx context.Context, name string, after Token) (NameInfo, error) {
	return c.session.inspect(ctx, get{name, after})
}

// Validate says whether token holds the name now.
func (c *Client) Validate(ctx context.Context, name string, token Token) (Validity, error) {
	return expect[Validity](c.session.read(ctx, validate{name, token}))
}

// Revoke stops the renewals of the holder with token, or of all the name's holders if it is zero.
// They may still believe, so the name is free only at their deadlines.
func (c *Client) Revoke(ctx context.Context, name string, token Token) (Revocation, error) {
	return c.If(Condition{}).Revoke(ctx, name, token)
}

// Renew makes a detached lease last at least ttl from now (if zero, the TTL that it was granted),
// and says until when it is safe. It fails as ErrNotExecuted while this client has a release or a
// transfer of the lease unresolved, since a renewal could overtake that write.
func (c *Client) Renew(ctx context.Context, lease Handle, ttl time.Duration) (Instant, error) {
	if !hasSafeClock {
		return longAgo, errNoSafeClock()
	}
	// We do not know its deadline, so it counts as due.
	r, firstSent, err := c.session.run(ctx, newRenewal(lease, ttl, longAgo, never))
	done, err := expect[renewed](r, err)
	if err != nil {
		return longAgo, err
	}
	return validityEnd(firstSent, done.TTL), nil
}

// Release gives up a detached lease, or a ticket. The end of ctx only stops the wait for its result.
// If ctx has ended already, as in a deferred call after SIGTERM, Release waits for up to a second.
// After ErrUnknown the release is sent until it takes effect, or Close.
func (c *Client) Release(ctx context.Context, handle Handle) error {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.Background(), closingTime)
		defer cancel()
	}
	_, err := expect[released](c.session.write(ctx, release{handle}))
	return err
}

// Transfer gives up a detached lease for a ticket.
func (c *Client) Transfer(ctx context.Context, lease Handle) (Handle, error) {
	defer c.takeTurnToSpend(ctx, lease)()
	t := newWrite(transfer{lease, randomOpaque()})
	r, _, err := c.session.run(ctx, t)
	done, err := expect[transferred](r, err)
	if err != nil {
		return Handle{}, err
	}
	return Handle{done.Ticket, t.op.(transfer).TicketSecret}, nil
}
