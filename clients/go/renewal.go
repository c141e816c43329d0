package tidelock

import (
	"context"
	"time"
)

// A renewal is one that others like it may share, as long as it has not been sent.
type renewal struct {
	task      *task
	ended     chan struct{}
	result    result // Nil if it had none.
	firstSent Instant
}

// renew is timedWrite, except that it takes the result of a twin that is still waiting in the window.
// That is sent after both were asked for, so it does all that two would. It is urgent from dueAt on.
func (s *session) renew(ctx context.Context, op renew, dueAt Instant) (r result, firstSent Instant, err error) {
	waiting, cancel := context.WithTimeout(ctx, s.config.RetryFor)
	defer cancel()
	for mine := (&renewal{task: newTask(false), ended: make(chan struct{})}); ; {
		found, _ := s.renewals.LoadOrStore(op, mine)
		twin := found.(*renewal)
		if dueAt <= Now() {
			s.window.promote(twin.task)
		} else if dueAt != never {
			defer time.AfterFunc(dueAt.Sub(Now()), func() { s.window.promote(twin.task) }).Stop()
		}
		if twin == mine {
			defer close(mine.ended)
			mine.result, mine.firstSent, err = s.timedWrite(ctx, op, mine.task)
			return mine.result, mine.firstSent, err
		}
		select {
		case <-twin.ended:
			if twin.result != nil {
				return twin.result, twin.firstSent, nil
			}
		case <-waiting.Done():
			return nil, 0, s.silence(ctx, ErrNotExecuted)
		}
	}
}
