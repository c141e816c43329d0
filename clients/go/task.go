package tidelock

import linked "container/list"

// A task is one read or write, from when it is asked for until nothing more is sent for it.
// Its session's loop guards it.
type task struct {
	isLaterSlice bool // Its call has been admitted, so no full queue refuses it.

	op          operation // Nil for a read.
	body        []byte    // The encoded operation, or read.
	work        int64
	urgent      bool
	urgentAt    Instant // When a renewal, an adopter's poll or a denied release falls due. Otherwise never.
	safeUntil   Instant // Of the Lease that it renews, or never. A Lease's renewal is never refused.
	waits       bool    // It is a waiter's, and is resolved for as long as its context lasts.
	ofSeveral   bool    // It is the poll of an adopter whose client has other adoptions.
	leaves      string  // The name whose wait queue it takes a waiter out of, if any.
	offeredName string  // Of a confirm, after giveBackOffer.

	// A task has one reply, and may go on after it. Either of the first two may be nil.
	onReply func(reply) // Runs inside the loop.
	done    chan struct{}
	reply   reply
	replied bool

	session   *session
	timer     timer
	stage     stage
	askedAt   Instant
	expiresAt Instant // The end of its timeout in this stage.
	call      uint64  // Zero unless one is out.

	// Its place in the window.
	list    *linked.List
	element *linked.Element
	rank    ranking
	leftAt  Instant
	left    departure

	// A numbered write belongs to its identity for good: under another it could be executed twice.
	who          *identity
	number       uint64
	acknowledged uint64  // As in its last copy.
	firstSent    Instant // No copy left before this.
	tokenFloor   Token   // The session's highestToken at firstSent.
	resolving    bool
	yieldsNumber bool // It is being resolved, or has been, in order to wait for another.
	tooNew       bool // The cluster's version has refused a copy of it.

	won     result // Set once it is unclaimed.
	resumed bool   // Its operation, and the result in its reply, are those of an unclaimed write.

	leader    *task // The renewal whose request it shares.
	followers []*task
	rested    bool // A release has had to begin again.
}

// A departure is how a task that is out has left the window.
type departure uint8

const (
	leftAlone departure = iota // It was urgent, or is not out.
	leftInBatch
	leftBesideBatch
	departures
)

type stage uint8

const (
	stageIdle       stage = iota // It has not begun, or is over.
	stageWaiting                 // For a place in the window.
	stageFollowing               // It awaits its leader's reply.
	stageUnnumbered              // It has a place, and needs a registration or a refresh.
	stageSent
	stageRefused // The service had no room for its result.
	stageResting // It is a release, and will begin again.
	stages
)

// A reply has a result or a failure of the client's own, or else says what the silence means.
type reply struct {
	result    result
	firstSent Instant // What local validity counts from.
	err       error
	silence   Code // ErrNotExecuted or ErrUnknown.

	metFullQueue bool // That is why it was not sent.
}

func newRead(r request) *task {
	return &task{body: encode(r), work: workOf(r), urgentAt: never, safeUntil: never}
}

func newWrite(op operation) *task {
	return &task{op: op, body: encode(op), work: workOf(op), urgentAt: never, safeUntil: never}
}

// isUpkeep says whether something that the caller already has lapses if this task waits: a lease that is being
// passed on, a waiter, or a commit's staged parts. A renewal is not among these, since it turns urgent.
func (t *task) isUpkeep() bool {
	switch op := t.op.(type) {
	case confirm, adopt, handOff, transfer, redeem:
		return true
	case gangStep:
		return op.Action == gangConfirm{}
	case recordWrite:
		finish, _ := op.Step.(finishCommit)
		return finish.Parts > 0
	}
	return false
}

// isLaterPart is true of a commit's parts, and a page's slices, after the first.
func (t *task) isLaterPart() bool {
	write, _ := t.op.(recordWrite)
	part, _ := write.Step.(stagePart)
	return part.Index > 0 || t.isLaterSlice
}

// presentsTicket is true of an adopter's poll.
func presentsTicket(op operation) bool {
	poll, ok := op.(adopt)
	return ok && poll.Handle == Handle{poll.Handle.Token, poll.Secret}
}

func newUrgentWrite(op operation) *task {
	t := newWrite(op)
	t.urgent = true
	return t
}

func (t *task) releases() bool {
	_, releases := t.op.(release)
	return releases
}

// givesUp names the lease, waiter or ticket that a release, a transfer or a hand-off ends.
func (t *task) givesUp() (Token, bool) {
	switch op := t.op.(type) {
	case release:
		return op.Handle.Token, true
	case handOff:
		return op.Lease.Token, true
	case transfer:
		return op.Lease.Token, true
	}
	return 0, false
}

// silent is the reply of a task that ends without an answer.
func (t *task) silent() reply {
	if t.who == nil {
		return reply{silence: ErrNotExecuted}
	}
	return reply{silence: ErrUnknown}
}

func (t *task) ring() {
	if s := t.session; s.now >= t.expiresAt {
		s.expire(t)
	} else if _, renews := t.op.(renew); renews {
		s.onRenewalDue(t)
	} else if t.releases() {
		t.urgentAt = never
		s.requeue(t)
	} else {
		s.onPollDue(t)
	}
}
