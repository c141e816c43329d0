package tidelock

import (
	linked "container/list"
	"sync"
)

// rivals keeps a client's waits for each name in the order that they began. Only the first asks, since
// the service has room for one. Otherwise a goroutine that lets go and asks again would always win.
type rivals struct {
	mu     sync.Mutex
	queues map[string]*linked.List // Of channels.
}

// enter gives a channel that is closed once the caller is the first.
func (r *rivals) enter(name string) (first <-chan struct{}, leave func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.queues == nil {
		r.queues = map[string]*linked.List{}
	}
	queue, signal := r.queues[name], make(chan struct{})
	if queue == nil {
		queue = linked.New()
		r.queues[name] = queue
		close(signal)
	}
	self := queue.PushBack(signal)
	return signal, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if queue.Remove(self); queue.Len() == 0 {
			delete(r.queues, name)
		} else if isClosed(signal) {
			close(queue.Front().Value.(chan struct{}))
		}
	}
}
