package tidelock_test

import (
	"context"
	"os"
	"testing"
	"time"

	"tidelock"
	"tidelock/tidelocktest"
)

func TestAThrowawayClusterGrantsALeaseAndEndsWithItsTest(t *testing.T) {
	var config tidelock.Config
	t.Run("user", func(t *testing.T) {
		config = tidelocktest.Start(t)
		client, err := tidelock.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if _, err := client.TryAcquire(context.Background(), "printer", tidelock.Options{TTL: time.Minute}); err != nil {
			t.Fatal(err)
		}
	})
	if _, err := os.Stat(config.KeyFile); !os.IsNotExist(err) {
		t.Errorf("%s is left", config.KeyFile)
	}
}
