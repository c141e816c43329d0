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

	// One such name, with the names before and after it, needs two datagrams.
	prefix, found := t.Name()+"-long/", 0
	for i := 0; i < 20; i++ {
		name := (fmt.Sprint(prefix, i) + strings.Repeat("n", 255))[:255]
		must(c.TryAcquire(ctx, name, Options{TTL: long.TTL, Value: strings.Repeat("v", 256)}))
		must(c.Cordon(ctx, name, strings.Repeat("r", 128)))
	}
	failsAs(t, c.Scan(ctx, prefix, func(NameInfo) bool { found++; return true }), nil)
	equal(t, found, 20)
	equal(t, relay.answerPieces.Load() > 0, true)
	equal(t, relay.tooLong.Load(), int64(0))
}
