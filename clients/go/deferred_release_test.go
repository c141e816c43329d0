package tidelock

import (
	"context"
	"testing"
	"time"
)

func TestADeferredReleaseLeavesAnUnknownTransferToItsRetry(t *testing.T) {
	other := connect(t, patient(t))
	c, network := behindRelay(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), forAnHour))
	network.loseAnswers.Store(true)
	impatient, cancel := context.WithCancel(ctx)
	first := later(func() (Handle, error) { return lease.Transfer(impatient) })
	eventually(t, func() bool { return !must(other.Validate(ctx, t.Name(), lease.Token())).Current })
	cancel()
	failsAs(t, errOf(first()), ErrUnknown)
	network.loseAnswers.Store(false)
	failsAs(t, lease.Release(ctx), ErrInvalid)
	failsAs(t, must(other.Redeem(ctx, must(lease.Transfer(ctx)), forAnHour)).Release(ctx), nil)
}

func TestADeferredReleaseFreesALeaseWhoseHandOffWasUnknownAndThenRevoked(t *testing.T) {
	other := connect(t, patient(t))
	c, network := behindRelay(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), forAnHour))
	must(other.Revoke(ctx, t.Name(), lease.Token()))
	network.loseAnswers.Store(true)
	impatient, cancel := context.WithCancel(ctx)
	first := later(func() (any, error) { return nil, lease.HandOff(impatient) })
	eventually(t, func() bool {
		return inLoop(c, func() bool { return c.session.givingUp[lease.Token()] > 0 && c.session.inStage[stageSent] > 0 })
	})
	cancel()
	failsAs(t, errOf(first()), ErrUnknown)
	network.loseAnswers.Store(false)
	failsAs(t, lease.HandOff(ctx), ErrRevoked)
	failsAs(t, lease.Release(ctx), nil)
	equal(t, len(must(other.Get(ctx, t.Name())).Holders), 0)
}

func TestADeferredReleaseLeavesAHandOffThatWasNotExecuted(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), Options{TTL: time.Hour, ManualRenewal: true}))
	network.loseRequests.Store(true)
	handedOff := later(func() (any, error) { return nil, lease.HandOff(ctx) })
	eventually(t, func() (isResolving bool) {
		c.session.do(func() { // RetryFor passes.
			for _, write := range c.session.window.all() {
				if write.who != nil && !write.resolving {
					c.session.expire(write)
					isResolving = true
				}
			}
		})
		return isResolving
	})
	time.Sleep(500 * time.Millisecond) // The relay drops the copies that it has yet to read.
	network.loseRequests.Store(false)
	failsAs(t, errOf(handedOff()), ErrNotExecuted)
	failsAs(t, lease.Release(ctx), ErrInvalid)
	failsAs(t, c.Release(ctx, lease.Detach()), nil)
}
