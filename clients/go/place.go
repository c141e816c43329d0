package tidelock

import (
	"context"
	"errors"
	"time"
)

const (
	// A waiter's turn is short. Notices get lost, and a new sequencer cannot send any to a
	// connection that it has not heard from.
	pollInterval = 200 * time.Millisecond
	// While the client is over a rate.
	slowPollInterval = time.Second
	// About the quickest that a line moves. Those far back poll less, or a long line would be a flood.
	timePerWaiter = 2 * time.Millisecond
	// So many polls may be out, and so many confirms of turns. So however many waiters there are, they
	// leave room for renewals and for ordinary requests.
	maxPolls = 32
	maxTurns = 128
)

// A lane is a semaphore for the confirms that are out. A poll is a confirm that shows a waiter to be
// alive. Only a place that no keep-alive keeps needs one, as when its principal has no room for groups.
type lane chan struct{}

type lanes struct{ polls, turns lane }

func newLanes() lanes { return lanes{make(lane, maxPolls), make(lane, maxTurns)} }

// A place is a waiter's seat in a group. Its signals wake the waiter's goroutine.
type place struct {
	seat
	turn, poll chan struct{}
	wasKept    bool // By a keep-alive, since the waiter's last confirm.
}

func (p *place) onKept(_ Instant, answer *keptAlive) {
	p.wasKept = true
	if p.fallDueAt(p.group.session.now.Add(p.group.pause)); answer.Called.has(p.number) {
		nudge(p.turn)
	}
}

func (p *place) keepAlone() { nudge(p.poll) }

// rejoin has a keep-alive name the place at due, or else has its waiter poll then.
func (p *place) rejoin(due Instant) {
	select {
	case <-p.poll:
	default:
	}
	p.alone = false
	p.fallDueAt(due)
}

func (w *waiter) standInLine(ctx context.Context, name string, queued placeInLine) ([]*Lease, error) {
	s := w.client.session
	s.unfinished.Add(1)
	defer s.unfinished.Add(-1)
	p := &place{turn: make(chan struct{}, 1), poll: make(chan struct{}, 1)}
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
			s.giveBackTurn(name, unknown)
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
				p.wasKept, w.patience = false, keyPatience{}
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
	s.do(func() { s.leaveLine(name, []Handle{queued.Handle}) })
	return nil, waitIsOver(ctx)
}

// outwaitOwnPlace returns once no wait that has ended may still have a place in the name's line. The
// service refuses a preemptor that has a place, just as it does for a cordon.
func (c *Client) outwaitOwnPlace(ctx context.Context, name string) {
	for pause, places := firstPause, 0; ; pause = least(2*pause, longestPause) {
		c.session.do(func() { places = c.session.leaving[name] })
		if places == 0 || !c.rest(ctx, pause) {
			return
		}
	}
}

// enterLane waits until a waiter may confirm: when it must poll or at its turn, and when there is room.
// It gives the lane that it has entered, or nil if the wait is over.
func (c *Client) enterLane(ctx context.Context, p *place) (chosen lane) {
	for poll, turn := p.poll, p.turn; ctx.Err() == nil && c.open.Err() == nil; {
		select {
		case <-poll:
			chosen = c.lanes.polls
		case <-turn:
			chosen, poll, turn = c.lanes.turns, nil, nil
		case chosen <- struct{}{}:
			return chosen
		case <-ctx.Done():
		case <-c.open.Done():
		}
	}
	return nil
}
