package tidelock

import (
	"testing"
	"time"
)

func TestALongBacklogWaitsForSpareCapacity(t *testing.T) {
	const retryFor = 5 * time.Second
	var w window
	now := Now()
	enter := func(waiting *task, age time.Duration) {
		waiting.expiresAt = now.Add(retryFor - age)
		w.enter(waiting)
	}
	lengths := func() [2]int { return [2]int{w.waiting(), w.stale.Len()} }
	for i := 0; i < 10; i++ {
		enter(newRead(get{}), time.Duration(20-i)*100*time.Millisecond)
	}
	enter(newWrite(transfer{}), time.Second)
	enter(newRead(get{}), 0)

	w.noteCapacity(time.Second, true, now, retryFor)
	w.noteCapacity(2*time.Second, false, now, retryFor)
	equal(t, lengths(), [2]int{12, 0})
	w.noteCapacity(2*time.Second, true, now, retryFor)
	equal(t, lengths(), [2]int{2, 10})
	next := w.stepForward(false, w.stepAt, retryFor)
	equal(t, lengths(), [2]int{2, 10})
	next = w.stepForward(false, next, retryFor)
	w.stepForward(false, next-1, retryFor)
	equal(t, lengths(), [2]int{6, 6})
	w.stepForward(true, next, retryFor)
	equal(t, lengths(), [2]int{7, 5})
}
