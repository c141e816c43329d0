package tidelock

import "context"

// A Condition makes a write fail as ErrConditionFailed unless Token holds Name when the write takes
// effect. The zero value is no condition.
type Condition struct {
	Name  string
	Token Token
}

// A CordonState says whether a call changed the cordon, and how many holders the name has.
type CordonState struct {
	Changed bool
	Holders uint32
}

// Preempt revokes the holder with the token victim, or all the name's holders if that is zero. It is
// granted the name ahead of every waiter, once they have released it or expired. It fails as ErrBusy,
// and revokes nobody, if the name is cordoned or others have taken the victim's place. It needs the admin right.
func (c *Client) Preempt(ctx context.Context, name string, victim Token, options Options) (*Lease, error) {
	w := waiter{client: c, options: options, preempts: true, victim: optional(victim)}
	lease, err := w.wait(ctx, name)
	return lease, w.effect.report(err)
}

// halfDone is for a preemption or an adoption that fails late. Every other code would say that no lease has changed.
func halfDone(err error) error {
	failure := err.(*Error)
	if failure.Code == ErrStaleGrant {
		return err
	}
	return &Error{Code: ErrUnknown, cause: failure.cause,
		Message: "the old holder can no longer renew, but the lease was not granted (" + failure.Message + ")"}
}

// Cordon refuses the name any new holder until Uncordon. Its holders and waiters stay. Readers see the
// reason, of up to 128 bytes. It needs the admin right.
func (c *Client) Cordon(ctx context.Context, name, reason string) (CordonState, error) {
	return c.If(Condition{}).Cordon(ctx, name, reason)
}

// Uncordon lets the name be granted again.
func (c *Client) Uncordon(ctx context.Context, name string) (CordonState, error) {
	return c.If(Condition{}).Uncordon(ctx, name)
}

// SetValue replaces a lease's value, and tells the watchers. The token and the deadline stay.
func (c *Client) SetValue(ctx context.Context, lease Handle, value string) error {
	return c.If(Condition{}).SetValue(ctx, lease, value)
}

// SetValue is Client.SetValue for this lease.
func (l *Lease) SetValue(ctx context.Context, value string) error {
	return l.client.SetValue(ctx, l.handle, value)
}

// Conditional has the writes of a Client that take no Options, under one Condition.
type Conditional struct {
	client    *Client
	condition Condition
}

// If gives writes that take effect only while the condition is met. For claims, set Options.IfHeld.
func (c *Client) If(condition Condition) Conditional { return Conditional{c, condition} }

func (c Conditional) write(ctx context.Context, op operation) (result, error) {
	answer, _, err := c.client.session.run(ctx, newWrite(op).on(c.condition))
	return answer, err
}

// Revoke is Client.Revoke under the condition.
func (c Conditional) Revoke(ctx context.Context, name string, token Token) (Revocation, error) {
	return expect[Revocation](c.write(ctx, revoke{name, optional(token)}))
}

// Cordon is Client.Cordon under the condition.
func (c Conditional) Cordon(ctx context.Context, name, reason string) (CordonState, error) {
	return expect[CordonState](c.write(ctx, cordon{name, reason}))
}

// Uncordon is Client.Uncordon under the condition.
func (c Conditional) Uncordon(ctx context.Context, name string) (CordonState, error) {
	return expect[CordonState](c.write(ctx, uncordon{name}))
}

// SetValue is Client.SetValue under the condition.
func (c Conditional) SetValue(ctx context.Context, lease Handle, value string) error {
	_, err := expect[valueSet](c.write(ctx, setValue{lease, value}))
	return err
}

// on puts a write that has not begun under a condition.
func (t *task) on(condition Condition) *task {
	if condition != (Condition{}) {
		t.body, t.work = encode[operation](conditional{condition, t.op}), t.work+1
	}
	return t
}

func optional(token Token) *Token {
	if token == 0 {
		return nil
	}
	return &token
}
