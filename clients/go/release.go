package tidelock

import (
	"context"
	"sync"
	"time"
)

const registerBackoff = time.Second

// A tokenSet counts, for each token, the releases and transfers that may yet take effect.
type tokenSet struct {
	mu     sync.Mutex
	counts map[Token]int
}

func (t *tokenSet) add(token Token) (remove func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[Token]int{}
	}
	t.counts[token]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.counts[token]--; t.counts[token] == 0 {
			delete(t.counts, token)
		}
	}
}

func (t *tokenSet) contains(token Token) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counts[token] > 0
}

// release sends a release until it has an answer or the client is closed. It is never resolved, which
// would bar it, and it is the one write that does no harm under a second identity. The channel gets
// the outcome under the first.
func (s *session) release(handle Handle) <-chan error {
	outcome, resolved := make(chan error, 1), s.givingUp.add(handle.Token)
	s.inBackground(func() {
		again, err := s.tryRelease(handle)
		if !again {
			resolved() // First, so that the caller's next renewal is not refused.
			outcome <- err
			return
		}
		defer resolved()
		outcome <- err
		for backoff := time.Duration(0); again && nap(backoff, nil, s.closed); backoff = registerBackoff {
			again, _ = s.tryRelease(handle)
		}
	})
	return outcome
}

func (s *session) tryRelease(handle Handle) (again bool, err error) {
	ctx, t := context.Background(), newTask(false)
	t.releases = true
	s.window.enter(ctx, t)
	defer s.window.leave(t)
	w, err := s.number(ctx, t, release{handle})
	if err != nil { // The service has no room for our identity.
		return true, &Error{Code: ErrUnknown, Message: err.(*Error).Message}
	}
	if w == nil {
		return false, s.silence(ctx, ErrNotExecuted)
	}
	r := s.send(ctx, w, release{handle})
	if r == nil {
		return false, s.silence(ctx, ErrUnknown)
	}
	_, err = expect[released](r, nil)
	return failedAs(r, failedUnknownClient), err
}

func (s *session) giveBack(handles ...Handle) {
	for _, handle := range handles {
		s.release(handle)
	}
}
