//go:build go1.20

package tidelock

import (
	"context"
	"testing"
	"time"
)

func TestALeasesContextSaysWhyItEnded(t *testing.T) {
	c := connect(t, patient(t))
	endsAs := func(want Code, ttl time.Duration, end func(*Lease)) {
		t.Helper()
		lease := must(c.Acquire(ctx, t.Name()+want.Error()+ttl.String(), Options{TTL: ttl, ManualRenewal: true}))
		work := lease.Context()
		end(lease)
		<-work.Done()
		equal(t, work.Err(), context.Canceled)
		failsAs(t, context.Cause(work), want)
	}
	endsAs(ErrInDoubt, time.Second, func(*Lease) {})
	endsAs(ErrGivenUp, time.Hour, func(l *Lease) { l.Detach() })
	endsAs(ErrGone, time.Hour, func(l *Lease) {
		failsAs(t, c.Release(ctx, l.handle), nil)
		failsAs(t, l.Renew(ctx, 0), ErrGone)
	})
	endsAs(ErrRevoked, time.Hour, func(l *Lease) {
		must(c.Revoke(ctx, t.Name()+"revoked1h0m0s", 0))
		failsAs(t, l.Renew(ctx, 0), ErrRevoked)
	})
	endsAs(ErrGivenUp, time.Minute, func(*Lease) { c.Close() })
}
