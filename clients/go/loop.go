package tidelock

import (
	"container/heap"
	"sync"
	"time"
)

// Go's timers are slewed by NTP and stand still in a suspension, so a client with anything to do
// reads the clock this often.
const longestNap = 100 * time.Millisecond

// A loop is an event loop without a goroutine of its own. Whoever has an event, be it a caller, the
// receiver or the one runtime timer, takes the lock and does all the work that follows from the event.
// So the answer that ends one batch sends the next, and no renewal waits for a further goroutine.
type loop struct {
	advance func() Instant // Sends what is due, and says when more will be.

	mu      sync.Mutex
	now     Instant // A reading from before the present event. Local validity may count from it.
	timers  schedule
	wakeup  *time.Timer
	wakeAt  Instant
	stalls  stalls
	stopped bool
	ended   []chan struct{} // To be closed once the lock is free, since their callers will want it.

	postedMu sync.Mutex // Taken last.
	posted   []func()
}

// lock first runs the events that have been posted, so those keep their order with all later ones.
func (l *loop) lock() {
	l.mu.Lock()
	l.postedMu.Lock()
	posted := l.posted
	l.posted = nil
	l.postedMu.Unlock()
	l.now = most(l.now, Now())
	for _, event := range posted {
		event()
	}
}

// post is like do, but may return before the event has run. Only the first of a crowd of callers waits
// for the lock, and runs all their events. Otherwise the receiver would queue behind each of them.
func (l *loop) post(event func()) {
	l.postedMu.Lock()
	l.posted = append(l.posted, event)
	first := len(l.posted) == 1
	l.postedMu.Unlock()
	if first {
		l.lock()
		l.unlock()
	}
}

func (l *loop) unlock() {
	if !l.stopped {
		for l.timers.first() <= l.now {
			heap.Pop(&l.timers).(*timer).owner.ring()
		}
		l.wakeBy(least(l.advance(), l.timers.first()))
		l.stalls.noteRun(l.now, l.wakeAt)
	}
	ended := l.ended
	l.ended = nil
	l.mu.Unlock()
	for _, done := range ended {
		close(done)
	}
}

// do runs an event.
func (l *loop) do(event func()) {
	l.lock()
	defer l.unlock()
	event()
}

// wakeBy never puts the runtime's timer off, since that would cost more than a needless wakeup.
func (l *loop) wakeBy(at Instant) {
	if at >= l.wakeAt {
		return
	}
	now := Now()
	l.wakeAt = least(at, now.Add(longestNap))
	if l.wakeup == nil {
		l.wakeup = time.AfterFunc(l.wakeAt.Sub(now), func() { l.do(func() { l.wakeAt = never }) })
	} else {
		l.wakeup.Reset(l.wakeAt.Sub(now))
	}
}

// A timer rings its owner inside the loop.
type timer struct {
	owner    interface{ ring() }
	at       Instant
	position int // In the schedule, from 1. Zero unless the timer is set.
}

// A schedule is a heap of timers.
type schedule []*timer

// set with never stops the timer.
func (s *schedule) set(t *timer, at Instant) {
	switch t.at = at; {
	case t.position != 0 && at == never:
		heap.Remove(s, t.position-1)
	case t.position != 0:
		heap.Fix(s, t.position-1)
	case at != never:
		heap.Push(s, t)
	}
}

// setBy makes the timer ring no later than at.
func (s *schedule) setBy(t *timer, at Instant) {
	if t.position == 0 || at < t.at {
		s.set(t, at)
	}
}

func (s *schedule) first() Instant {
	if len(*s) == 0 {
		return never
	}
	return (*s)[0].at
}

// The rest is for container/heap.

func (s *schedule) Len() int           { return len(*s) }
func (s *schedule) Less(i, j int) bool { return (*s)[i].at < (*s)[j].at }

func (s *schedule) Swap(i, j int) {
	timers := *s
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].position, timers[j].position = i+1, j+1
}

func (s *schedule) Push(t any) {
	*s = append(*s, t.(*timer))
	t.(*timer).position = len(*s)
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	t := (*s)[last]
	(*s)[last], t.position = nil, 0
	*s = (*s)[:last]
	return t
}
