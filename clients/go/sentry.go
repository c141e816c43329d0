package tidelock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	spellsInBlock = 256
	// Go has no priorities, but runs a timer's goroutine next, unless a later timer displaces it. So
	// further alarms follow the first between a doubt and its SafeUntil, and none depends on another.
	spareAlarms = 8
)

// A spell is the context of one spell of being Held. It looks at the clock whenever it is asked. So a
// process that wakes from a pause never sees it alive merely because the sentry has yet to run.
type spell struct {
	context.Context
	cancel  func(cause error)
	lease   *Lease
	doubtAt atomic.Int64 // An Instant, which only moves on.
	slot    slot         // The sentry's mutex guards it.
}

func newSpell(l *Lease) *spell {
	s := &spell{lease: l}
	s.Context, s.cancel = withCancelCause(context.Background())
	s.doubtAt.Store(int64(l.doubtAt()))
	return s
}

func (s *spell) Done() <-chan struct{} { s.lease.Standing(); return s.Context.Done() }
func (s *spell) Err() error            { s.lease.Standing(); return s.Context.Err() }

// Value is what context.Cause asks.
func (s *spell) Value(key any) any { s.lease.standing(); return s.Context.Value(key) }

// A sentry ends a client's spells at their doubts, for those who wait on them or have derived contexts
// from them. It finds and cancels a spell without any mutex, whose holder may be in a long run queue.
// A renewal only stores a later doubtAt, which the sentry sees when it comes for the earlier one.
type sentry struct {
	blocks atomic.Pointer[[]*block]

	mu          sync.Mutex
	free        []slot
	watched     int
	earlyFences map[*Lease]bool
	alarms      [1 + spareAlarms]*time.Timer
	isSet       bool
	first       doubt // What the alarms are set for.
	closed      bool
}

type block struct {
	spells   [spellsInBlock]atomic.Pointer[spell]
	earliest atomic.Int64  // No spell here has an earlier doubtAt.
	ttl      time.Duration // Of the lease that had that doubtAt.
}

type slot struct {
	*block
	index int
}

type doubt struct {
	at  Instant
	ttl time.Duration
}

func (b *block) first() doubt { return doubt{Instant(b.earliest.Load()), b.ttl} }

func (b *block) setFirst(first doubt) {
	b.ttl = first.ttl
	b.earliest.Store(int64(first.at))
}

func (s *spell) doubt() doubt { return doubt{Instant(s.doubtAt.Load()), s.lease.ttl} }

func earlier(a, b doubt) doubt {
	if b.at < a.at {
		return b
	}
	return a
}

func (s *sentry) allBlocks() []*block {
	if blocks := s.blocks.Load(); blocks != nil {
		return *blocks
	}
	return nil
}

func (s *sentry) watch(next *spell) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		next.cancel(causeClosed)
		return
	}
	if len(s.free) == 0 {
		s.addBlock()
	}
	next.slot, s.free = s.free[len(s.free)-1], s.free[:len(s.free)-1]
	next.slot.spells[next.slot.index].Store(next)
	next.slot.setFirst(earlier(next.slot.first(), next.doubt()))
	if s.watched++; !s.isSet || next.doubt().at < s.first.at {
		s.setAlarms(next.doubt())
	}
}

func (s *sentry) addBlock() {
	b := &block{}
	b.setFirst(doubt{at: never})
	for i := range b.spells {
		s.free = append(s.free, slot{b, i})
	}
	blocks := append(s.allBlocks(), b)
	s.blocks.Store(&blocks)
}

func (s *sentry) forget(ended *spell) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.vacate(ended)
}

func (s *sentry) vacate(ended *spell) {
	if ended.slot.block != nil {
		ended.slot.spells[ended.slot.index].Store(nil)
		s.free, ended.slot = append(s.free, ended.slot), slot{}
		s.watched--
	}
}

// setEarlyFence says whether each check must put off the lease's fence.
func (s *sentry) setEarlyFence(l *Lease, isEarly bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !isEarly {
		delete(s.earlyFences, l)
		return
	}
	if s.earlyFences == nil {
		s.earlyFences = map[*Lease]bool{}
	}
	if s.earlyFences[l] = true; !s.isSet && !s.closed {
		s.setAlarms(doubt{at: never})
	}
}

func (s *sentry) check() {
	now := Now()
	s.cancelUpTo(now, causeInDoubt)
	for _, l := range s.planCheck(now) {
		l.putOffFence()
	}
}

func (s *sentry) cancelUpTo(now Instant, cause error) {
	for _, b := range s.allBlocks() {
		if Instant(b.earliest.Load()) > now {
			continue
		}
		for i := range b.spells {
			if each := b.spells[i].Load(); each != nil && each.doubt().at <= now {
				each.cancel(cause)
			}
		}
	}
}

func (s *sentry) planCheck(now Instant) (earlyFences []*Lease) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := doubt{at: never}
	for _, b := range s.allBlocks() {
		if b.first().at <= now {
			s.sweep(b)
		}
		first = earlier(first, b.first())
	}
	if s.closed || s.watched+len(s.earlyFences) == 0 {
		s.stopAlarms()
		return nil
	}
	s.setAlarms(first)
	for l := range s.earlyFences {
		earlyFences = append(earlyFences, l)
	}
	return earlyFences
}

func (s *sentry) sweep(b *block) {
	first := doubt{at: never}
	for i := range b.spells {
		if each := b.spells[i].Load(); each != nil && each.Context.Err() != nil {
			s.vacate(each)
		} else if each != nil {
			first = earlier(first, each.doubt())
		}
	}
	b.setFirst(first)
}

// The first alarm also rings after each nap, to notice a suspension.
func (s *sentry) setAlarms(first doubt) {
	s.first, s.isSet = first, true
	untilDoubt := first.at.Sub(Now())
	for i, alarm := range s.alarms {
		wait := most(untilDoubt, 0) + time.Duration(i)*(first.ttl/40)
		if i == 0 {
			wait = least(wait, longestNap)
		}
		if alarm == nil {
			s.alarms[i] = time.AfterFunc(wait, s.check)
		} else {
			alarm.Reset(wait)
		}
	}
}

func (s *sentry) stopAlarms() {
	for i := 0; s.isSet && i < len(s.alarms); i++ {
		s.alarms[i].Stop()
	}
	s.isSet = false
}

func (s *sentry) close() {
	s.mu.Lock()
	s.closed = true
	s.stopAlarms()
	s.mu.Unlock()
	s.cancelUpTo(never, causeClosed)
}
