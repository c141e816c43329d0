package tidelock

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

func TestACrowdOfCallsAndTheLongestAnswersPassAnMTUOf1280(t *testing.T) {
	c, relay := behindRelay(t, patient(t))
	relay.longest.Store(1280 - 48)
	var crowd sync.WaitGroup
	failures := make([]error, 300)
	for i := range failures {
		crowd.Add(1)
		go func(i int) {
			defer crowd.Done()
			options := long
			options.Value = strings.Repeat("v", i%257)
			_, failures[i] = c.Acquire(ctx, fmt.Sprintf("%s/%03d", t.Name(), i), options)
		}(i)
	}
	crowd.Wait()
	equal(t, failures, make([]error, len(failures)))

	// An answer with all the holders that fit, and its certificate, needs two datagrams.
	shared := long
	shared.Limit = Shared
	for i := 0; i < 80; i++ {
		must(c.Acquire(ctx, t.Name(), shared))
	}
	equal(t, len(must(c.Get(ctx, t.Name())).Holders) > 10, true)
	equal(t, relay.answerPieces.Load() > 0, true)
	equal(t, relay.tooLong.Load(), int64(0))
}
