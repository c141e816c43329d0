package tidelock

import (
	"context"
	"path/filepath"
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

func TestAnEvictedWaiterKeepsItsPlaceThoughItsPrincipalHasNoRoomForAClient(t *testing.T) {
	config := patient(t)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	operate(t, "add-principal", "go-guests", config.KeyFile, "--hold", t.Name(), "--max-clients", "2")
	c, holder := connect(t, config), connect(t, config)
	first := must(holder.TryAcquire(ctx, t.Name(), forAnHour))
	wait := later(func() (*Lease, error) { return c.Acquire(ctx, t.Name(), forAnHour) })
	eventually(t, func() bool { return inLoop(c, func() bool { return len(c.session.waiters) == 1 }) })

	operate(t, "set-principal", "go-guests", "--max-clients", "1")
	evicted := identityOf(c)
	c.session.sayGoodbye(ctx) // A real eviction would take minutes.
	eventually(t, func() bool {
		c.session.do(func() {
			for _, waiter := range c.session.waiters {
				nudge(waiter.offer)
			}
		})
		return identityOf(c) != evicted
	})
	failsAs(t, first.Release(ctx), nil)
	failsAs(t, errOf(wait()), nil)
}
