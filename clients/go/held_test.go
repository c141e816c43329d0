package tidelock

import (
	"testing"
	"time"
)

// `tidelock accept-loss` could still give it its effect.
func TestACordonThatWasSentAndBarredIsUnknown(t *testing.T) {
	config := patient(t)
	config.RetryFor, config.ResolveFor = 100*time.Millisecond, time.Minute
	c, network := behindRelay(t, config)
	network.loseRequests.Store(true)
	time.AfterFunc(time.Second, func() { network.loseRequests.Store(false) })
	failsAs(t, errOf(c.Cordon(ctx, t.Name(), "bad fan")), ErrUnknown)
}
