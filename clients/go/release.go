package tidelock

import "time"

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

func (s *session) giveBack(handles []Handle) { s.leaveLine("", handles) }

// leaveLine gives back handles that may be places in the line of that name, unless it is empty.
func (s *session) leaveLine(name string, handles []Handle) {
	for _, handle := range handles {
		t := newWrite(release{handle})
		t.leaves = name
		s.submit(t)
	}
}
