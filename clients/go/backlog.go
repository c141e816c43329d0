package tidelock

import "time"

// Rule 14: new requests do not wait for the whole fleet's backlog after an outage.
const (
	// A burst's backlog is shorter, and is best served in order. Behind a longer one, requests would time
	// out after they had left, and each would then cost a resolve as well.
	longBacklog = 1500 * time.Millisecond
	freshFor    = 100 * time.Millisecond
	// So a backlog leaves about one and a half times as fast as it came. The whole fleet hears at once
	// that a crowd has gone, and at any faster pace it would make another.
	stepInterval        = 200 * time.Millisecond
	stepsOfAFullBacklog = 16
)

// crowded follows the advice while the frontend has no spare capacity.
type crowded struct{}

// noteCapacity is for each answer.
func (w *window) noteCapacity(took time.Duration, crowded bool, now Instant, retryFor time.Duration) {
	if !crowded {
		return
	}
	w.restsUntil = now.Add(stepInterval)
	if took > longBacklog {
		if w.stale.Len() == 0 {
			w.stepAt = now.Add(time.Duration(uint64(randomOpaque()) % uint64(stepInterval)))
		}
		for _, t := range tasksIn(func(t *task) bool { return t.expiresAt < now.Add(retryFor-freshFor) }, &w.ordinary) {
			if !t.releases() { // A later request must not overtake the end of a lease.
				t.moveTo(&w.stale)
			}
		}
	}
}

// stepForward lets the oldest stale tasks leave, if it is time. It says when to call it again.
func (w *window) stepForward(crowded bool, now Instant, retryFor time.Duration) Instant {
	if w.stale.Len() == 0 {
		return never
	}
	if now < w.stepAt {
		return w.stepAt
	}
	oldest := func() *task { return w.stale.Front().Value.(*task) }
	switch w.stepAt = now.Add(stepInterval); {
	case now < w.restsUntil:
	case !crowded:
		until := oldest().expiresAt.Add(retryFor / stepsOfAFullBacklog)
		for w.stale.Len() > 0 && oldest().expiresAt <= until {
			w.revive(oldest())
		}
	case w.taken == 0:
		w.revive(oldest()) // Its answer brings news.
	}
	return w.stepAt
}

func (w *window) revive(t *task) {
	if t.list == &w.stale {
		t.moveTo(&w.ordinary)
	}
}
