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

	// At some of these sizes, the holders that fit an answer and its certificate need two datagrams.
	var holders [6]*Client
	for i := range holders {
		holders[i] = connect(t, patient(t))
	}
	for size := 156; size <= 256; size += 4 {
		name := fmt.Sprint(t.Name(), size)
		for _, holder := range holders {
			must(holder.TryAcquire(ctx, name, Options{TTL: long.TTL, Limit: Shared, Value: strings.Repeat("v", size)}))
		}
		equal(t, len(must(c.Get(ctx, name)).Holders[0].Value), size)
	}
	equal(t, relay.answerPieces.Load() > 0, true)
	equal(t, relay.tooLong.Load(), int64(0))
}
