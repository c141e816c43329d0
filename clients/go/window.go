package tidelock

import (
	linked "container/list"
	"time"
)

const (
	maxInFlight = 256
	maxBatch    = maxInFlight / 2 // The other write numbers are kept for urgent requests.
	maxQueued   = 16_384          // Of each priority.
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
// is, the less its clients send. Urgent requests leave at once. See rules 8 to 11 in docs/internals/protocol.md.
type window struct {
	urgent     urgentQueue // These two have the tasks that wait.
	ordinary   linked.List
	stale      linked.List // The ordinary tasks that wait for spare capacity, oldest first.
	hurried    linked.List // The urgent tasks that are out.
	batch      linked.List // The ordinary tasks that are out.
	taken      int         // Places.
	inBatch    int         // Counts promoted tasks too, or an outage would draw the whole backlog out.
	work       int64       // Of the latest batch, unless that has ended with none waiting.
	stepAt     Instant     // These two are for stale tasks.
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
	exempt := t.releases() || t.safeUntil != never
	switch {
	case presentsTicket(t.op):
		last := w.ordinary.Back()
		if t.moveTo(&w.ordinary); last != nil && !presentsTicket(last.Value.(*task).op) {
			w.ordinary.MoveToFront(t.element) // While only polls wait, they keep their order.
		}
	case t.urgent && (exempt || w.urgent.Len() < maxQueued):
		w.urgent.add(t)
	case !t.urgent && (exempt || w.ordinary.Len()+w.stale.Len() < maxQueued):
		t.moveTo(&w.ordinary)
	default:
		return false
	}
	return true
}

func (w *window) leave(t *task) {
	if t.list == &w.batch || t.list == &w.hurried {
		w.taken--
	}
	if t.inBatch {
		t.inBatch = false
		w.inBatch--
	}
	w.urgent.remove(t)
	t.moveTo(nil)
}

func (w *window) makeUrgent(t *task) {
	switch t.urgent = true; t.list {
	case &w.ordinary, &w.stale:
		t.moveTo(nil)
		w.urgent.add(t)
	case &w.batch:
		t.moveTo(&w.hurried)
	}
}

func (w *window) letOutUrgent() *task { return w.letOut(w.urgent.takeFirst(), &w.hurried) }

func (w *window) letOutBatch(overRate bool, start func(*task)) {
	budget := int64(leastBudget)
	if 2*w.work > budget && !overRate {
		budget = least(2*w.work, mostBudget)
	}
	for w.work = 0; w.ordinary.Len() > 0 && w.taken < maxBatch && w.work < budget; {
		t := w.letOut(w.ordinary.Front().Value.(*task), &w.batch)
		w.work += t.work
		start(t)
	}
}

func (w *window) letOutStream(now Instant, start func(*task)) {
	for now < w.flowsUntil && w.ordinary.Len() > 0 && w.taken < maxBatch+w.widening {
		t := w.ordinary.Front().Value.(*task)
		if t.work > mostWorkInAStream {
			return
		}
		w.work += t.work
		start(w.letOut(t, &w.batch))
	}
}

func (w *window) letOut(t *task, to *linked.List) *task {
	t.moveTo(to)
	w.taken++
	if t.inBatch = to == &w.batch; t.inBatch {
		w.inBatch++
	}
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
	return append(tasksIn(func(*task) bool { return true }, &w.hurried, &w.batch, &w.stale, &w.ordinary), w.urgent.tasks...)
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
