package tidelock

import (
	"context"
	"testing"
	"time"
)

func TestAnOfferThatAnEvictedWaiterWonIsGivenBack(t *testing.T) {
	for name, waitsOn := range map[string]bool{"waiting": true, "cancelled": false} {
		waitsOn := waitsOn
		t.Run(name, func(t *testing.T) {
			c, network := behindRelay(t, patient(t))
			observer := connect(t, patient(t))
			first, err := observer.TryAcquire(ctx, t.Name(), forAnHour)
			failsAs(t, err, nil)
			wait, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			ended := make(chan error, 1)
			go func() { ended <- errOf(c.Acquire(wait, t.Name(), forAnHour)) }()
			var waiter *waiterSeat
			for ; waiter == nil && wait.Err() == nil; time.Sleep(time.Millisecond) {
				c.session.do(func() {
					for _, waiter = range c.session.waiters {
					}
				})
			}
			network.loseAnswers.Store(true)
			failsAs(t, first.Release(ctx), nil)
			nudge(waiter.offer)
			awaitCounts(t, observer, 1, 0)
			if !waitsOn {
				cancel()
				failsAs(t, <-ended, ErrUnknown)
			}
			c.session.do(func() { // A real eviction would take minutes.
				for _, sent := range c.session.window.outIn(stageSent) {
					if _, confirms := sent.op.(confirm); confirms {
						c.session.dispatcher.remove(sent.call).onAnswer(failed{Reason: failedUnknownClient})
					}
				}
			})
			network.loseAnswers.Store(false)
			if waitsOn {
				failsAs(t, <-ended, nil)
			} else {
				awaitCounts(t, observer, 0, 0)
			}
		})
	}
}
