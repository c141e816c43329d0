package tidelock

import (
	"context"
	"time"
)

const registerBackoff = time.Second

// A release is sent until it has an answer or the client is closed. It is never resolved, which would
// bar it, and it is the one write that does no harm under a second identity. Its caller gets the outcome
// under the first: the service has forgotten that identity, or has no room for one.
func (s *session) releaseAgain(t *task, refusal result) {
	s.withdraw(t, stageResting)
	t.who, t.urgent, t.expiresAt = nil, false, s.now
	if t.rested {
		t.expiresAt = s.now.Add(registerBackoff)
	}
	t.rested = true
	s.setTimer(t)
	s.tell(t, reply{err: &Error{Code: ErrUnknown, Message: errorOf(refusal).(*Error).Message}})
}

// awaitsKey takes each answer to a release. It is true of a denial after which to send that one again.
func (s *session) awaitsKey(r result) bool {
	_, err := expect[released](r, nil)
	return s.releaseTimeout.bears(context.Background(), err)
}

func (s *session) giveBack(handles []Handle) { s.leaveQueue("", handles) }

// leaveQueue gives back handles that may be waiters in the wait queue of that name, unless it is
// empty.
func (s *session) leaveQueue(name string, handles []Handle) {
	for _, handle := range handles {
		t := newWrite(release{handle})
		t.leaves = name
		s.submit(t)
	}
}

// giveBackUnresolved is for a write whose result the service has forgotten. What it won is known only by
// name and secret. A confirm awaits giveBackOffer, since a later one may win a lease with that secret.
func (s *session) giveBackUnresolved(t *task) {
	var asked []member
	switch op := t.op.(type) {
	case acquire:
		asked = []member{{op.Name, op.Secret}}
	case preempt:
		asked = []member{{op.Acquire.Name, op.Acquire.Secret}}
	case acquireAll:
		asked = op.Members
	case acquireSome:
		asked = op.mayHaveWon()
	case confirm:
		if t.offeredName != "" {
			s.releaseBySecret(member{t.offeredName, op.Waiter.Secret}, op.Waiter.Token)
		}
	}
	for _, one := range asked {
		s.releaseBySecret(one, t.tokenFloor)
	}
}

// giveBackOffer gives back what an unknown confirm won, even if the service evicts this client. No
// confirm of that waiter may follow, and none may have been granted.
func (s *session) giveBackOffer(name string, t *task) {
	if t.offeredName = name; t.stage == stageIdle {
		s.giveBackUnresolved(t)
	}
}

// A release with another holder's token has the wrong secret, and changes nothing.
func (s *session) releaseBySecret(asked member, after Token) {
	s.search(asked, after, &keyRetry{})
}

func (s *session) search(asked member, after Token, timeout *keyRetry) {
	read, began := newRead(get{asked.Name, after}), s.now
	read.onReply = func(r reply) {
		if _, err := expect[NameInfo](r.result, nil); r.result != nil && timeout.bears(context.Background(), err) {
			time.AfterFunc(pollInterval, func() { s.do(func() { s.search(asked, after, timeout) }) })
			return
		}
		page, _ := r.result.(NameInfo)
		for _, holder := range page.Holders {
			after = holder.Token
			s.giveBack([]Handle{{holder.Token, asked.Secret}})
		}
		timedOut := r.silence != "" && s.now > began // A closed session refuses the read at once.
		if timedOut || len(page.Holders) > 0 {
			s.search(asked, after, timeout)
		}
	}
	s.submit(read)
}
