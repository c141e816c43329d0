package tidelock

import (
	linked "container/list"
	"time"
)

const (
	maxInFlight = 256
	maxBatch    = maxInFlight / 2 // The other write numbers are kept for urgent requests and upkeep.
	maxQueued   = 16_384          // Of urgent tasks, of upkeep, and of the others.
	maxBeside   = 32              // Of upkeep, while a batch is out.
	maxResumed  = 8               // About as many long results as fit a client's reserve at the service.
	// A due renewal may have to wait until a rate has paid for the whole batch. So a batch has the work
	// of 128 acquires, and more only while the rate keeps up. A rate can drop at any time, though.
	leastBudget = 2 * maxBatch
	mostBudget  = 4 * leastBudget

	mostWidening      = 7 * maxInFlight
	leastInAStream    = 32                     // Requests that are out or waiting, for a client to be busy.
	mostWorkInAStream = mostBudget / maxBatch  // A costlier request waits for a batch.
	prompt            = 100 * time.Millisecond // On top of the connection's margin.
	streamsPause      = time.Second            // After a refusal.

	starvedAfter = 500 * time.Millisecond
)

// A window lets out one batch of an identity's ordinary requests at a time, so the slower the service
// is, the less its clients send. Urgent requests and a little upkeep leave at once. See rules 8 to 11 in
// docs/internals/protocol.md.
type window struct {
	urgent     urgentQueue // These four have the tasks that wait.
	upkeep     linked.List
	ordinary   linked.List
	stale      linked.List     // The ordinary tasks that wait for spare capacity, oldest first.
	hurried    linked.List     // The urgent tasks that are out.
	batch      linked.List     // The ordinary tasks that are out.
	taken      int             // Waiters.
	out        [departures]int // A promoted task stays in its batch, or an outage would draw the whole backlog out.
	laterParts int             // Those that wait. A commit counts as one task, and a page's slices as none.
	upkeepWent bool            // It was the last ordinary task to leave.
	work       int64           // Of the latest batch, unless that has ended with none waiting.
	stepAt     Instant         // These two are for stale tasks.
	restsUntil Instant

	// Rule 9's exception. A busy client that is answered promptly sends through a sliding window, which
	// doubles in each round trip in which requests wait for it. Delay, silence or a refusal ends that stream.
	flowsUntil, pausedUntil Instant
	widening                int // Of rule 10's limits. Urgent requests keep it until those that took it are answered.
}

// workOf is what a rate charges for an operation or a read, apart from its length.
func workOf(message any) int64 {
	switch message := message.(type) {
	case acquire, get, inspect, adopt, setValue, recordWrite:
		return 2
	case gangStep:
		add, _ := message.Action.(gangAdd)
		return int64(2 + least(len(add.Names)/3, mostPartNames)/2)
	case recordRead:
		return message.Query.(slicedQuery).work()
	case readGang:
		return 8
	case acquireAll:
		return 2 * int64(len(message.Members))
	case acquireSome:
		return int64(2*len(message.Secrets) + len(message.Candidates)/4)
	case watch:
		return 10
	case list:
		return 16
	case readRange:
		if message.Subject == subjectChanges {
			return 10
		}
		return 16
	case cordon:
		return 4
	case uncordon:
		return 8
	case preempt:
		return 50
	case revoke:
		return 48
	}
	return 1
}

func (t *task) moveTo(list *linked.List) {
	if t.list != nil {
		t.list.Remove(t.element)
	}
	if t.list = list; list != nil {
		t.element = list.PushBack(t)
	}
}

// enter is false if maxQueued tasks are waiting already. A release is never refused, or its name would
// stay taken.
func (w *window) enter(t *task) bool {
	waiting := w.ordinary.Len() + w.stale.Len() - w.laterParts
	if t.urgent {
		waiting = w.urgent.Len()
	} else if t.isUpkeep() {
		waiting = w.upkeep.Len()
	}
	switch {
	case waiting >= maxQueued && !t.isLaterSlice && !t.releases() && t.safeUntil == never && !presentsTicket(t.op):
		return false
	case t.urgent:
		w.urgent.add(t)
	default:
		w.addOrdinary(t)
	}
	return true
}

func (w *window) addOrdinary(t *task) {
	if t.isUpkeep() {
		t.moveTo(&w.upkeep)
		return
	}
	if t.moveTo(&w.ordinary); t.isLaterPart() {
		w.laterParts++
	}
}

func (w *window) stopWaiting(t *task) {
	if (t.list == &w.ordinary || t.list == &w.stale) && t.isLaterPart() {
		w.laterParts--
	}
}

// waiting counts the ordinary tasks that may leave.
func (w *window) waiting() int { return w.upkeep.Len() + w.ordinary.Len() }

// No later task overtakes upkeep. Earlier ones take turns with it, so neither can starve.
func (w *window) firstOrdinary() *task {
	upkeep, other := w.upkeep.Front(), w.ordinary.Front()
	if upkeep == nil || w.upkeepWent && other != nil && other.Value.(*task).askedAt < upkeep.Value.(*task).askedAt {
		return other.Value.(*task)
	}
	return upkeep.Value.(*task)
}

func (w *window) leave(t *task) {
	if t.list == &w.batch || t.list == &w.hurried {
		w.taken--
		w.out[t.left]--
	}
	w.stopWaiting(t)
	w.urgent.remove(t)
	t.moveTo(nil)
}

func (w *window) makeUrgent(t *task) {
	switch t.urgent = true; t.list {
	case &w.upkeep, &w.ordinary, &w.stale:
		w.stopWaiting(t)
		t.moveTo(nil)
		w.urgent.add(t)
	case &w.batch:
		t.moveTo(&w.hurried)
	}
}

func (w *window) letOutUrgent() *task { return w.letOut(w.urgent.takeFirst(), leftAlone) }

// A batch always has its first task, whose answer brings the next credit.
func (w *window) letOutBatch(overRate bool, hasCredit func() bool, start func(*task)) {
	budget := int64(leastBudget)
	if 2*w.work > budget && !overRate {
		budget = least(2*w.work, mostBudget)
	}
	for w.work = 0; w.waiting() > 0 && w.taken < maxBatch && w.work < budget && (w.work == 0 || hasCredit()); {
		t := w.letOut(w.firstOrdinary(), leftInBatch)
		w.work += t.work
		start(t)
	}
}

func (w *window) letOutStream(now Instant, hasCredit func() bool, start func(*task)) {
	for now < w.flowsUntil && w.waiting() > 0 && w.taken < maxBatch+w.widening && hasCredit() {
		t := w.firstOrdinary()
		if t.work > mostWorkInAStream {
			return
		}
		w.work += t.work
		start(w.letOut(t, leftInBatch))
	}
}

func (w *window) letOutBesideBatch(start func(*task)) {
	for w.upkeep.Len() > 0 && w.out[leftBesideBatch] < maxBeside && w.taken < maxBatch+maxBeside+w.widening {
		start(w.letOut(w.upkeep.Front().Value.(*task), leftBesideBatch))
	}
}

func (w *window) letOut(t *task, how departure) *task {
	w.stopWaiting(t)
	if t.left = how; how == leftAlone {
		t.moveTo(&w.hurried)
	} else {
		w.upkeepWent = t.list == &w.upkeep
		t.moveTo(&w.batch)
	}
	w.taken++
	w.out[how]++
	return t
}

func (w *window) hasUrgentRenewal(lease Handle) bool {
	return len(tasksIn(func(t *task) bool {
		op, renews := t.op.(renew)
		return renews && op.Lease == lease
	}, &w.hurried)) > 0
}

// outIn gives the tasks that are out and in a stage, the urgent ones first.
func (w *window) outIn(wanted stage) []*task {
	return tasksIn(func(t *task) bool { return t.stage == wanted }, &w.hurried, &w.batch)
}

func (w *window) all() []*task {
	return append(tasksIn(func(*task) bool { return true }, &w.hurried, &w.batch, &w.stale, &w.upkeep, &w.ordinary), w.urgent.tasks...)
}

func tasksIn(wanted func(*task) bool, lists ...*linked.List) (tasks []*task) {
	for _, list := range lists {
		for e := list.Front(); e != nil; e = e.Next() {
			if t := e.Value.(*task); wanted(t) {
				tasks = append(tasks, t)
			}
		}
	}
	return tasks
}
