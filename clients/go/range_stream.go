package tidelock

import (
	"context"
	"time"
)

const (
	idleStreamLasts     = 2 * time.Second
	silencesBeforeARead = 3
	longestPullWait     = 5 * time.Second
	firstPagePieces     = 16
)

// A mailbox takes the datagrams of one stream, for the goroutine that reads the stream. The loop guards it.
type mailbox struct {
	session  *session
	id       uint64
	arrivals []arrival
	arrived  chan struct{}
	timer    timer
}

type arrival struct {
	pulled
	at Instant
}

func (s *session) onPulled(message pulled) {
	if m := s.mailboxes[message.Stream]; m != nil && len(m.arrivals) < mostPiecesAhead {
		m.arrivals = append(m.arrivals, arrival{message, s.now})
		nudge(m.arrived)
	}
}

// open makes it take datagrams. It also gives the slot of the last read of a range.
func (m *mailbox) open() (floor uint64) {
	s := m.session
	s.do(func() {
		if m.id == 0 {
			s.lastStream++
			m.id, m.arrived, m.timer.owner = s.lastStream, make(chan struct{}, 1), m
		}
		s.mailboxes[m.id], floor = m, s.dispatcher.pieceSlot
		s.timers.set(&m.timer, never)
	})
	return floor
}

func (m *mailbox) closeAfter(delay time.Duration) {
	m.session.post(func() { m.session.timers.set(&m.timer, m.session.now.Add(delay)) })
}

func (m *mailbox) ring() {
	delete(m.session.mailboxes, m.id)
	m.arrivals = nil
}

func (m *mailbox) take() (taken []arrival) {
	m.session.mu.Lock()
	defer m.session.mu.Unlock()
	taken, m.arrivals = m.arrivals, nil
	return taken
}

func (m *mailbox) pull(number uint64, pieces int, floor uint64, r readRange, overlaps bool) {
	s := m.session
	message := encode[toFrontend](pull{m.id, number, uint32(pieces), floor, "\x00" + string(encode(r)), overlaps})
	s.do(func() { s.sendDatagram(s.dispatcher.frontends.current(), message) })
}

// await is false if it was cancelled, or the client has closed.
func (m *mailbox) await(until Instant, cancelled, closed <-chan struct{}) bool {
	alarm := time.NewTimer(least(until, Now().Add(time.Minute)).Sub(Now()))
	defer alarm.Stop()
	select {
	case <-m.arrived:
	case <-alarm.C:
	case <-cancelled:
	case <-closed:
	}
	return !isClosed(cancelled) && !isClosed(closed)
}

// A rangeStream reads a range piece by piece, on its caller's goroutine. It pulls only while its caller
// waits, so a slow caller fills no queue.
type rangeStream struct {
	client *Client
	wanted readRange // What its caller has yet to be given.
	mailbox
	puller        puller
	flows         bool // Otherwise it needs an ordinary read, which finds a frontend or says what is wrong.
	wasHeard      bool // A pull has had some answer since the last read.
	hasMore       bool // So the last piece that it gave has said.
	floor         uint64
	floorRevision Revision
	readAt        Instant
	pause         time.Duration // The frontend's latest, between the pulls of a quiet watch.
}

func (c *Client) newStream(wanted readRange) *rangeStream {
	return &rangeStream{client: c, wanted: wanted, mailbox: mailbox{session: c.session}, readAt: longAgo}
}

// next waits until the stream has moved on, perhaps with no record. While no stream is to be had, it
// reads once in each interval.
func (s *rangeStream) next(ctx context.Context, interval time.Duration) (pieces []piece, err error) {
	s.open()
	defer s.closeAfter(idleStreamLasts)
	for wakeAt := Now(); s.await(wakeAt, ctx.Done(), s.client.open.Done()); {
		pieces = s.takeIn()
		wakeAt = s.advance()
		if len(pieces) > 0 {
			return pieces, nil
		}
		if s.flows && s.puller.silences < silencesBeforeARead {
			continue
		}
		if Now() >= s.readAt {
			// All the watchers of a frontend that has died come here. An empty range costs next to nothing.
			if s.flows && s.wasHeard {
				s.wanted.Until, s.puller.silences = s.wanted.After, 0
			}
			return s.read(ctx, interval)
		}
		wakeAt = least(wakeAt, s.readAt)
	}
	return nil, s.client.endOfWatch(ctx)
}

func (c *Client) endOfWatch(ctx context.Context) error {
	if c.open.Err() != nil {
		return &Error{Code: ErrNotExecuted, Message: "nothing was done: the client is closed"}
	}
	return &Error{Code: ErrNotExecuted, Message: "nothing changed before the wait was over", cause: ctx.Err()}
}

func (s *rangeStream) advance() Instant {
	return s.puller.advance(Now(), func(g *gap, pieces int) {
		s.pull(g.number, pieces, s.floor, readRange{s.wanted.Subject, s.wanted.Prefix, g.after, g.until}, g.until == "")
	})
}

func (s *rangeStream) takeIn() (pieces []piece) {
	for _, message := range s.take() {
		s.wasHeard = true
		wait := least(message.Wait, longestPullWait)
		if got, ok := decodePiece(message.Piece); ok {
			// Names must not come from a follower whose history the cluster has left.
			isStale := s.wanted.Subject != subjectChanges && got.Newest < s.floorRevision
			if isStale || !s.puller.receive(message.pulled, got, message.at) {
				continue
			}
			if wait > 0 {
				s.pause = wait
			}
		} else if wait == 0 && s.puller.postpone(message.Number, never, message.at) {
			s.flows = false
		}
		if wait > 0 {
			s.puller.postpone(message.Number, message.at.Add(wait), message.at)
		}
	}
	for next, ok := s.puller.take(); ok; next, ok = s.puller.take() {
		pieces, s.wanted.After, s.hasMore = append(pieces, next), next.Through, next.More
	}
	return pieces
}

// catchUp is like next, but does not wait for news, which a quiet range has only now and then. A read gives
// just one piece, so a backlog is still pulled.
func (s *rangeStream) catchUp(ctx context.Context, interval time.Duration) ([]piece, error) {
	if s.hasMore {
		return s.next(ctx, interval)
	}
	return s.read(ctx, interval)
}

// read is like next, but makes one ordinary read.
func (s *rangeStream) read(ctx context.Context, interval time.Duration) ([]piece, error) {
	began := Now()
	got, err := expect[piece](s.session.read(ctx, s.wanted))
	s.wanted.Until, s.wasHeard = "", false
	if s.readAt = Now(); !got.More {
		s.readAt = s.readAt.Add(most(interval, s.pause))
	}
	if err != nil {
		return nil, err
	}
	if s.floor == 0 {
		s.puller.roundTrip = least(Now().Sub(began), longestRoundTrip)
	}
	s.wanted.After, s.flows, s.floor, s.floorRevision = got.Through, true, s.open(), got.Newest
	s.hasMore = got.More
	s.closeAfter(idleStreamLasts)
	s.puller.startAfter(got.Through)
	return []piece{got}, nil
}

// pullPage reads a page anew, after an ordinary read has given its first piece. The page ends at the
// first piece that is lost, since a later pull would show a later moment. It may have none.
func (c *Client) pullPage(ctx context.Context, r readRange, first piece, timeout time.Duration) (page []piece) {
	m := &mailbox{session: c.session}
	floor, number, wanted := m.open(), uint64(1), int(c.pagePieces.Load())
	defer m.closeAfter(0)
	if r.After == "" || wanted == 0 {
		wanted = firstPagePieces
	}
	m.pull(number, wanted, floor, r, false)
	var slot string // Of the state that the page shows.
	for until, position := Now().Add(timeout), r.After; Now() < until && m.await(until, ctx.Done(), c.open.Done()); {
		for _, message := range m.take() {
			if message.Wait > 0 && number == 1 { // This connection is over its rate.
				nap(least(message.Wait, time.Second), ctx.Done(), c.open.Done())
				number, until = 2, Now().Add(timeout)
				m.pull(number, wanted, floor, r, false)
			}
			got, ok := decodePiece(message.Piece)
			if message.Number != number || (ok && got.After < position) {
				continue
			}
			// A pull that the network repeats is answered twice.
			follows := ok && got.After == position && got.Newest >= first.Newest &&
				(len(page) == 0 || message.slot() == slot)
			if follows {
				page, position, slot = append(page, got), got.Through, message.slot()
			}
			if !follows || message.Last {
				if got.More {
					c.pagePieces.Store(int32(least(most((wanted+4*len(page))/2, 8), maxPieces)))
				}
				return page
			}
		}
	}
	return page
}
