package tidelock

import (
	"context"
	"errors"
	"time"
)

const (
	// A waiter's offer is short. Notices get lost, and a new sequencer cannot send any to a
	// connection that it has not heard from.
	pollInterval = 200 * time.Millisecond
	// While the client is over a rate.
	slowPollInterval = time.Second
	// About the quickest that a wait queue moves. Those far back poll less, or a long wait queue would
	// be a flood.
	timePerWaiter = 2 * time.Millisecond
	// So many polls may be out, and so many confirms of offers. So however many waiters there are,
	// they leave room for renewals and for ordinary requests.
	maxPolls  = 32
	maxOffers = 128
)

// A lane is a semaphore for the confirms that are out. A poll is a confirm that shows a waiter to be
// alive. Only a waiter that no keep-alive keeps needs one, as when its principal has no room for
// groups.
type lane chan struct{}

type lanes struct{ polls, offers lane }

func newLanes() lanes { return lanes{make(lane, maxPolls), make(lane, maxOffers)} }

// A waiterSeat is a waiter's seat in a group. Its signals wake the waiter's goroutine.
type waiterSeat struct {
	seat
	offer, poll chan struct{}
	wasKept     bool // By a keep-alive, since the waiter's last confirm.
}

func (p *waiterSeat) onKept(_ Instant, answer *keptAlive) {
	p.wasKept = true
	if p.fallDueAt(p.group.session.now.Add(p.group.pause)); answer.Called.has(p.number) {
		nudge(p.offer)
	}
}

func (p *waiterSeat) keepAlone() { nudge(p.poll) }

// rejoin has a keep-alive name the waiter at due, or else has it poll then.
func (p *waiterSeat) rejoin(due Instant) {
	select {
	case <-p.poll:
	default:
	}
	p.alone = false
	p.fallDueAt(due)
}

func (w *waiter) stayQueued(ctx context.Context, name string, queued queuedWaiter) ([]*Lease, error) {
	s := w.client.session
	s.unfinished.Add(1)
	defer s.unfinished.Add(-1)
	p := &waiterSeat{offer: make(chan struct{}, 1), poll: make(chan struct{}, 1)}
	p.seat = seat{occupant: p, handle: queued.Handle}
	s.do(func() {
		s.waiters[queued.Token] = p
		s.keepAlives.take(&p.seat)
	})
	var unknown *task // The last confirm that ended so, unless a later one was granted.
	defer s.do(func() {
		delete(s.waiters, queued.Token)
		p.leave()
		if unknown != nil {
			s.giveBackOffer(name, unknown)
		}
	})
	for {
		pause := most(pollInterval, time.Duration(queued.ahead)*timePerWaiter)
		s.do(func() { p.rejoin(s.now.Add(pause)) })
		entered := w.client.enterLane(ctx, p)
		if entered == nil {
			break
		}
		t := newWrite(confirm{queued.Handle})
		s.do(func() {
			// Urgent calls have the first claim on a rate, so the polls of many waiters would use all of it.
			t.urgent = entered != w.client.lanes.polls || !s.isOverRate() || len(s.waiters) <= maxPolls
			if p.wasKept {
				p.wasKept, w.timeout = false, keyRetry{}
			}
		})
		leases, stillQueued, err := w.ask(ctx, t)
		<-entered
		if errors.Is(err, ErrUnknown) {
			unknown = t
		} else if leases != nil {
			unknown = nil
		}
		if stillQueued != nil {
			queued.ahead = stillQueued.ahead
		} else if !isSilence(err) && !w.awaitsKey {
			return leases, err
		}
	}
	s.do(func() { s.leaveQueue(name, []Handle{queued.Handle}) })
	return nil, waitIsOver(ctx)
}

// outwaitEndedWaits returns once no wait that has ended may still have a waiter in the name's wait
// queue. The service refuses a preemptor that is queued already, just as it does for a cordon.
func (c *Client) outwaitEndedWaits(ctx context.Context, name string) {
	for pause, waiters := firstPause, 0; ; pause = least(2*pause, longestPause) {
		c.session.do(func() { waiters = c.session.leaving[name] })
		if waiters == 0 || !c.rest(ctx, pause) {
			return
		}
	}
}

// enterLane waits until a waiter may confirm: when it must poll or at its offer, and when there is
// room. It gives the lane that it has entered, or nil if the wait is over.
func (c *Client) enterLane(ctx context.Context, p *waiterSeat) (chosen lane) {
	for poll, offer := p.poll, p.offer; ctx.Err() == nil && c.open.Err() == nil; {
		select {
		case <-poll:
			chosen = c.lanes.polls
		case <-offer:
			chosen, poll, offer = c.lanes.offers, nil, nil
		case chosen <- struct{}{}:
			return chosen
		case <-ctx.Done():
		case <-c.open.Done():
		}
	}
	return nil
}
