package tidelock

import (
	"context"
	"testing"
	"time"
)

func TestARetryGoesOnFromAnAdoptionThatHasYetToNoticeItsCancellation(t *testing.T) {
	client := connect(t, patient(t))
	old := must(client.Acquire(ctx, t.Name(), Options{TTL: 6 * time.Second})).Detach()
	first, cancel := context.WithCancel(ctx)
	defer cancel()
	cancelled := later(func() (*Lease, error) { return client.Adopt(first, old.Saved(), Options{}) })
	eventually(t, func() bool { return !must(client.Validate(ctx, t.Name(), old.Token)).Current })
	time.AfterFunc(200*time.Millisecond, cancel)
	failsAs(t, must(client.Adopt(ctx, old.Saved(), Options{})).Release(ctx), nil)
	failsAs(t, errOf(cancelled()), ErrUnknown)
}
