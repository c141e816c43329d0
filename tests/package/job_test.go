// A user's test in Go: a lease has one holder, and passes to a waiter with a higher token.
package job

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidelock"
	"tidelock/tidelocktest"
)

func TestALeaseHasOneHolder(t *testing.T) {
	config, ctx := tidelocktest.Start(t), context.Background()
	options := tidelock.Options{TTL: time.Minute}
	var clients [2]*tidelock.Client
	for i := range clients {
		client, err := tidelock.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		clients[i] = client
	}
	first, err := clients[0].Acquire(ctx, "printer", options)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := clients[1].TryAcquire(ctx, "printer", options); !errors.Is(err, tidelock.ErrBusy) {
		t.Fatalf("a second claim gave %v", err)
	}
	go first.Release(ctx)
	second, err := clients[1].Acquire(ctx, "printer", options)
	if err != nil || second.Token() <= first.Token() {
		t.Fatalf("the waiter got %v, %v", second, err)
	}
}
