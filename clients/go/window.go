package tidelock

import (
	linked "container/list"
	"context"
	"sync"
)

const (
	maxInFlight = 256
	// While the service is congested, a client has this many requests out, and a share of its backlog.
	// So the service's queue is short whatever is offered, and a client with many leases is not starved.
	congestedWindow  = 16
	roundsForBacklog = 4
)

// A window keeps requests that the service cannot take yet here, where waiting costs nothing, and
// lets the urgent ones out first.
type window struct {
	congested func() bool

	mu               sync.Mutex
	urgent, ordinary lane
}

type lane struct {
	waiting linked.List // Of channels, each closed when its turn comes.
	out     int
}

// enter waits for a place, and gives the function that frees it, or nil if ctx ends first.
func (w *window) enter(ctx context.Context, urgent bool) (leave func()) {
	l, turn := &w.ordinary, make(chan struct{})
	if urgent {
		l = &w.urgent
	}
	var place *linked.Element
	w.change(func() { place = l.waiting.PushBack(turn) })
	select {
	case <-turn:
	case <-ctx.Done():
		w.change(func() { l.waiting.Remove(place) })
	}
	if !isClosed(turn) {
		return nil
	}
	return func() { w.change(func() { l.out-- }) }
}

// change makes a change, and then lets out all for whom there is room.
func (w *window) change(apply func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	apply()
	for _, l := range []*lane{&w.urgent, &w.ordinary} {
		for ; l.waiting.Len() > 0; l.out++ {
			if !w.hasRoom(l == &w.urgent) {
				return
			}
			close(l.waiting.Remove(l.waiting.Front()).(chan struct{}))
		}
	}
}

// Ordinary requests wait longest at the sequencer, so half of the window is kept for urgent ones.
func (w *window) hasRoom(urgent bool) bool {
	out := w.urgent.out + w.ordinary.out
	size := congestedWindow + (w.urgent.waiting.Len()+w.ordinary.waiting.Len())/roundsForBacklog
	fits := out < size/2 || urgent && (out < size || w.urgent.out < size/2)
	return out < maxInFlight && (fits || !w.congested())
}
