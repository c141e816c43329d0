package tidelock

import (
	"context"
	"time"
)

// Campaign waits until this client is elected, or ctx ends. A term of office is an exclusive lease that
// renews itself, and Release resigns. Observers see value, such as the leader's address. A dead leader
// stays in office for up to ttl, which is 10 s if zero.
func (c *Client) Campaign(ctx context.Context, name, value string, ttl time.Duration) (*Lease, error) {
	return c.Acquire(ctx, name, Options{TTL: ttl, Value: value})
}

// An Observation says who leads. That is news of the past: only Lease.Safe is a reason to act as the
// leader. It needs no closing. Use it from one goroutine at a time.
type Observation struct {
	Interval time.Duration // How often to ask. Each time costs the service one read.

	client   *Client
	name     string
	readAt   time.Time
	reported *Holder // Nil at first, and zero for nobody.
}

// Observe follows an election.
func (c *Client) Observe(name string) *Observation {
	return &Observation{Interval: 100 * time.Millisecond, client: c, name: name}
}

// Next gives the leader, or nil for nobody: at once the first time, and then when it or its value changes.
// It never goes back to an earlier leader, but may miss a short term. After ErrNotExecuted, call it again.
func (o *Observation) Next(ctx context.Context) (*Holder, error) {
	for nap(time.Until(o.readAt), o.client.open.Done(), ctx.Done()) {
		if o.client.open.Err() != nil {
			return nil, &Error{Code: ErrNotExecuted, Message: "nothing was done: the client is closed"}
		}
		info, err := o.client.Get(ctx, o.name)
		if o.readAt = time.Now().Add(o.Interval); err != nil {
			return nil, err
		}
		var leader *Holder
		var seen Holder
		if len(info.Holders) > 0 && info.Holders[0].Limit == 1 && !info.Holders[0].InTransfer {
			leader, seen = &info.Holders[0], info.Holders[0]
		}
		if o.reported == nil || o.reported.Token != seen.Token || o.reported.Value != seen.Value {
			o.reported = &seen
			return leader, nil
		}
	}
	return nil, &Error{Code: ErrNotExecuted, Message: "nothing changed before the wait was over", cause: ctx.Err()}
}
