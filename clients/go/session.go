package tidelock

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const closingTime = time.Second

// A session takes each task through the window, has it answered, and tells its caller what became of
// it. identity.go numbers the writes so that each takes effect at most once. Methods that take no
// context run inside the loop, unless they say otherwise.
type session struct {
	*connection
	unfinished atomic.Int64 // Writes and waits that leave should wait for.

	window     window
	inStage    [stages]int
	keepAlives keepAlives
	renewals   map[renew]*task // Those that wait in the window.
	givingUp   map[Token]int   // The releases and transfers that may yet take effect.
	leaving    map[string]int  // For each name, the tasks that are taking a waiter out of its wait queue.
	spending   map[Handle]int  // The adoptions, redemptions and transfers that may yet take effect.
	unclaimed  unclaimed

	registration *registration // Nil unless one has been sent, and has given no identity yet.
	identity     *identity     // Nil while it has none.
	highestToken Token         // Of any lease, waiter or ticket that it was issued.

	mailboxes  map[uint64]*mailbox // Of streams, by their ids.
	lastStream uint64
}

func newSession(c *connection) *session {
	s := &session{connection: c, renewals: map[renew]*task{}, givingUp: map[Token]int{}, leaving: map[string]int{}}
	s.spending = map[Handle]int{}
	s.keepAlives = keepAlives{session: s}
	s.window.flowsUntil, s.window.pausedUntil = longAgo, longAgo
	s.mailboxes, c.dispatcher.onPulled = map[uint64]*mailbox{}, s.onPulled
	c.advance = s.advance
	c.open()
	return s
}

func (s *session) read(ctx context.Context, r request) (result, error) {
	answer, _, err := s.run(ctx, newRead(r))
	return answer, err
}

func (s *session) write(ctx context.Context, op operation) (result, error) {
	answer, _, err := s.run(ctx, newWrite(op))
	return answer, err
}

// run waits for the task's reply. It also says when a write was first sent.
func (s *session) run(ctx context.Context, t *task) (result, Instant, error) {
	if ctx.Err() != nil && !t.releases() {
		return nil, 0, s.silence(ctx, ErrNotExecuted)
	}
	t.done = make(chan struct{})
	s.post(func() { s.submit(t) })
	return s.awaitReply(ctx, t)
}

// runAll gives the results of tasks that begin in one event, or the first error. Begun one by one, the
// first would leave alone, and the others would wait for its answer.
func runAll[T any](ctx context.Context, s *session, tasks []*task) (results []T, err error) {
	if len(tasks) == 0 {
		return nil, nil
	}
	if ctx.Err() != nil {
		return nil, s.silence(ctx, ErrNotExecuted)
	}
	for _, t := range tasks {
		t.done = make(chan struct{})
	}
	s.post(func() {
		for _, t := range tasks {
			s.submit(t)
		}
	})
	for _, t := range tasks {
		answer, _, failure := s.awaitReply(ctx, t)
		wanted, failure := expect[T](answer, failure)
		if results = append(results, wanted); err == nil {
			err = failure
		}
	}
	return results, err
}

func (s *session) awaitReply(ctx context.Context, t *task) (result, Instant, error) {
	select {
	case <-t.done:
	case <-ctx.Done():
		s.do(func() { s.abandon(t) })
	}
	if t.reply.metFullQueue && t.reply.silence == ErrNotExecuted {
		return nil, 0, &Error{Code: ErrNotExecuted, Message: fmt.Sprintf(
			"nothing was done: this client has %d calls queued already; begin fewer at once", maxQueued)}
	}
	if t.reply.silence != "" {
		return nil, 0, s.silence(ctx, t.reply.silence)
	}
	return t.reply.result, t.reply.firstSent, t.reply.err
}

func (s *session) submit(t *task) {
	t.session, t.timer.owner, t.askedAt, t.expiresAt = s, t, s.now, s.now.Add(s.config.RetryFor)
	if t.releases() {
		t.expiresAt = t.expiresAt.Add(s.config.ResolveFor)
	}
	s.count(t, 1)
	if len(t.body) > maxRequest-longestWriteHeader {
		s.end(t, reply{result: failed{failedInvalid, fmt.Sprintf("the request is %d bytes long; a name may have 255, "+
			"a value 256, and names taken together 700", len(t.body))}})
		return
	}
	s.enter(t)
}

// count notes that a task has begun (1), or is over (-1).
func (s *session) count(t *task, change int) {
	if t.op != nil {
		s.unfinished.Add(int64(change))
	}
	if token, ok := t.givesUp(); ok {
		if s.givingUp[token] += change; s.givingUp[token] == 0 {
			delete(s.givingUp, token)
		}
	}
	if handle, ok := spentBy(t.op); ok {
		if s.spending[handle] += change; s.spending[handle] == 0 {
			delete(s.spending, handle)
		}
	}
	s.countLeaving(t.leaves, change)
}

func (s *session) countLeaving(name string, change int) {
	if name == "" {
		return
	}
	if s.leaving[name] += change; s.leaving[name] == 0 {
		delete(s.leaving, name)
	}
}

func (s *session) enter(t *task) {
	if op, ok := t.op.(renew); ok && !t.waits && !s.stopped {
		s.enterRenewal(t, op)
	} else {
		s.enterWindow(t)
	}
}

func (s *session) enterWindow(t *task) (entered bool) {
	if s.stopped || !s.window.enter(t) {
		refusal := t.silent()
		refusal.metFullQueue = !s.stopped
		s.end(t, refusal)
		return false
	}
	s.setStage(t, stageWaiting)
	s.setTimer(t)
	return true
}

func (s *session) setStage(t *task, to stage) {
	if op, ok := t.op.(renew); ok && t.stage == stageWaiting && s.renewals[op] == t {
		delete(s.renewals, op) // One that is asked for from now on needs a request of its own.
	}
	s.inStage[t.stage]--
	s.inStage[to]++
	t.stage = to
}

func (s *session) setTimer(t *task) { s.timers.set(&t.timer, least(t.expiresAt, t.urgentAt)) }

// advance ends each event.
func (s *session) advance() Instant {
	s.shareFrontends()
	s.giveUpIfRejected()
	stepAt := s.window.stepForward(s.dispatcher.crowded, s.now, s.config.RetryFor)
	s.letOut()
	s.resumeRefused()
	identityDueAt := s.keepIdentity()
	return least(s.sendDue(), least(identityDueAt, stepAt))
}

func (s *session) letOut() {
	w := &s.window
	for w.urgent.Len() > 0 && w.taken < maxInFlight+w.widening {
		s.start(w.letOutUrgent())
	}
	if w.urgent.Len() > 0 {
		s.promoteBatch()
	} else if s.inStage[stageRefused] == 0 { // A later result would take their room.
		if w.out[leftInBatch] == 0 {
			if s.now >= w.flowsUntil && w.taken <= maxBatch { // A stream's writes may still be out, as urgent ones.
				w.widening = 0
			}
			w.letOutBatch(s.isOverRate(), s.dispatcher.hasCredit, s.start)
		}
		w.letOutStream(s.now, s.dispatcher.hasCredit, s.start)
		w.letOutBesideBatch(s.start)
	}
}

// notePace begins, widens or ends the stream.
func (s *session) notePace(answered *task) {
	w, refused := &s.window, s.dispatcher.lastRefusal
	switch {
	case answered.urgent || w.taken+w.waiting() < leastInAStream:
	case s.now < w.pausedUntil || refused != nil && s.now.Sub(refused.at) < streamsPause:
		w.flowsUntil = longAgo
	default:
		w.flowsUntil = answered.leftAt.Add(prompt + s.dispatcher.margin())
		if s.now < w.flowsUntil && w.waiting() > 0 && w.taken+w.waiting() > maxBatch+w.widening {
			w.widening = least(w.widening+1, mostWidening)
		}
	}
}

// start is for a task that has its place. It is retried for the rest of RetryFor, but at least half of it.
func (s *session) start(t *task) {
	t.leftAt, t.yieldsNumber = s.now, false
	if earliest := s.now.Add(s.config.RetryFor / 2); t.expiresAt < earliest && !t.releases() {
		t.expiresAt = earliest
		s.setTimer(t)
	}
	switch {
	case t.op == nil:
		s.send(t)
	case s.canNumber():
		s.number(t)
	default:
		s.setStage(t, stageUnnumbered)
	}
}

// send makes a new call, which takes the place of any earlier one.
func (s *session) send(t *task) {
	body := t.body
	if t.who != nil {
		if t.resolving || t.yieldsNumber {
			body = resolveBody
		}
		t.acknowledged = t.who.acknowledged
		body = encodeWrite(t.who.Client, t.number, t.acknowledged, body)
	}
	s.setStage(t, stageSent)
	s.cancel(&t.call)
	onAnswer := func(r result) {
		switch t.call = 0; {
		case r == nil:
			s.end(t, t.silent())
		case t.who == nil:
			s.notePace(t)
			s.window.noteCapacity(s.now.Sub(t.leftAt), s.dispatcher.crowded, s.now, s.config.RetryFor)
			s.end(t, reply{result: r})
		case isTooNew(r) && !t.resolving && !t.releases():
			// That refusal is not stored, so a delayed copy could run once the upgrade is finalized.
			t.resolving, t.tooNew = true, true
			s.send(t)
		case failedAs(r, failedTooManyInFlight):
			s.window.flowsUntil, s.window.pausedUntil = longAgo, s.now.Add(streamsPause)
			t.yieldsNumber = t.yieldsNumber || shouldYieldNumber(t)
			s.setStage(t, stageRefused)
		default:
			s.notePace(t)
			s.window.noteCapacity(s.now.Sub(t.leftAt), s.dispatcher.crowded, s.now, s.config.RetryFor)
			if failedAs(r, failedGone) {
				s.onGone(t, r)
			} else {
				s.finishWrite(t, r)
			}
		}
	}
	if t.isUpkeep() && !t.urgent && !t.resolving && !t.yieldsNumber {
		t.call = s.dispatcher.callForUpkeep(body, onAnswer)
	} else {
		t.call = s.dispatcher.call(body, t.urgent, onAnswer)
	}
}

// promote makes a task urgent, wherever it is.
func (s *session) promote(t *task) {
	if !t.urgent {
		if s.window.makeUrgent(t); t.call != 0 {
			s.send(t) // A new call overtakes the old one.
		}
	}
}

// promoteBatch is priority inheritance, for an urgent write that has to wait for older writes.
func (s *session) promoteBatch() {
	for s.window.batch.Len() > 0 {
		s.promote(s.window.batch.Front().Value.(*task))
	}
}

func (s *session) expire(t *task) {
	switch t.expiresAt = never; {
	case t.stage == stageResting:
		s.enter(t)
	case t.who == nil || t.resolving || t.releases():
		s.abandon(t)
	default:
		t.resolving = true
		s.send(t)
		if !t.waits { // A waiter does not give up, since its offer would be given back.
			t.expiresAt = s.now.Add(s.config.ResolveFor)
		}
		s.setTimer(t)
	}
}

// abandon replies at once. A release goes on. Any other write that may take effect is resolved, since
// nobody knows of what it won, and that would block its name until it expired.
func (s *session) abandon(t *task) {
	if t.replied {
		return
	}
	if t.who == nil && !t.releases() {
		s.end(t, t.silent())
		return
	}
	op := t.op
	if preemption, ok := op.(preempt); ok {
		op = preemption.Acquire
	}
	if joins, ok := op.(acquire); ok {
		t.leaves = joins.Name
		s.countLeaving(t.leaves, 1)
	}
	if t.expiresAt = never; !t.releases() {
		t.urgentAt = never
	}
	s.setTimer(t)
	if !t.resolving && !t.releases() {
		t.resolving = true
		s.send(t)
	}
	s.tell(t, reply{silence: ErrUnknown})
}

func (s *session) end(t *task, r reply) {
	s.withdraw(t, stageIdle)
	s.count(t, -1)
	s.passOnUrgency(t, r)
	s.tell(t, r)
}

func (s *session) withdraw(t *task, to stage) {
	s.cancel(&t.call)
	s.window.leave(t)
	s.timers.set(&t.timer, never)
	s.setStage(t, to)
}

// tell does nothing if the task has had its reply.
func (s *session) tell(t *task, r reply) {
	if t.replied {
		return
	}
	if f, ok := r.result.(failed); ok && f.Reason == failedDenied && t.leader == nil {
		r.result = failed{failedDenied, s.withKeyProblem(f.Message)}
	}
	if t.reply, t.replied = r, true; t.onReply != nil {
		t.onReply(r)
	}
	if t.done != nil {
		s.ended = append(s.ended, t.done)
	}
	s.tellFollowers(t)
}

// leave gives the writes in flight a moment to finish, and lets the service forget the identity.
// It runs outside the loop.
func (s *session) leave() {
	s.do(s.keepAlives.stop)
	ctx, cancel := context.WithTimeout(context.Background(), closingTime)
	defer cancel()
	for s.unfinished.Load() > 0 && nap(time.Millisecond, nil, ctx.Done()) {
	}
	if ctx.Err() == nil {
		s.sayGoodbye(ctx)
	}
	s.do(func() {
		s.close()
		for _, t := range s.window.all() {
			s.end(t, t.silent())
		}
	})
}
