package tidelock

import (
	linked "container/list"
	"context"
	"sync"
)

const (
	maxInFlight = 256
	// Other requests wait longest at a frontend, so they may not keep urgent ones from being sent.
	maxOrdinaryInFlight = maxInFlight / 2
	maxQueued           = 16_384 // Of each kind, urgent or not.
)

// A window keeps the requests that an identity may not send yet here, where waiting costs nothing,
// and lets the urgent ones out first.
type window struct {
	mu               sync.Mutex
	urgent, ordinary linked.List // Of channels, each closed when its turn comes.
	taken            int         // Places.
}

// enter waits for a place, and gives the function that frees it. The function is nil if ctx ends
// first, or if maxQueued requests are waiting already.
func (w *window) enter(ctx context.Context, urgent bool) (leave func()) {
	queue, turn := &w.ordinary, make(chan struct{})
	if urgent {
		queue = &w.urgent
	}
	var place *linked.Element
	w.change(func() {
		if queue.Len() < maxQueued {
			place = queue.PushBack(turn)
		}
	})
	if place == nil {
		return nil
	}
	select {
	case <-turn:
	case <-ctx.Done():
		w.change(func() { queue.Remove(place) })
	}
	if !isClosed(turn) {
		return nil
	}
	return func() { w.hold(-1) }
}

// hold takes places at once, or frees them if the count is negative. A finished write holds a place
// until it is acknowledged, which keeps every write's number within maxInFlight of the oldest.
func (w *window) hold(places int) { w.change(func() { w.taken += places }) }

// change makes a change, and then lets out all for whom there is room.
func (w *window) change(apply func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	apply()
	w.letOut(&w.urgent, maxInFlight)
	w.letOut(&w.ordinary, maxOrdinaryInFlight)
}

func (w *window) letOut(queue *linked.List, limit int) {
	for ; queue.Len() > 0 && w.taken < limit; w.taken++ {
		close(queue.Remove(queue.Front()).(chan struct{}))
	}
}
