package tidelock

import (
	"encoding/binary"
	"reflect"
	"time"
)

// The messages of docs/internals/protocol.md. The order of fields and of alternatives is the wire format.
// Those that callers see are in types.go, and those that a datagram holds are in calls.go.

type (
	toFrontend     any
	toClient       any
	request        any
	operation      any
	leaseOperation any // Inside a conditional.
	result         any
	notice         any
)

// A nil stands for a message that only operators or the gateway use.
var variants = map[reflect.Type][]any{
	typeOf[toFrontend](): {call{}, preamble{}, pull{}},
	typeOf[toClient]():   {certificate{}, answer{}, deferral{}, advice{}, route{}, members{}, fallbacks{}, pulled{}, crowded{}, credit{}},
	typeOf[request](): {write{}, register{}, goodbye{}, get{}, list{}, validate{}, nil, watch{}, registerHolder{}, keepAlive{}, readRange{},
		nil, inspect{}, nil, readGang{}, nil, recordRead{}},
	typeOf[operation](): {renew{}, acquire{}, acquireAll{}, confirm{}, release{}, transfer{},
		redeem{}, revoke{}, resolve{}, nil, nil, nil, nil,
		handOff{}, adopt{}, setValue{}, cordon{}, uncordon{}, preempt{}, conditional{}, gangStep{}, recordWrite{},
		acquireSome{}},
	typeOf[leaseOperation](): {renew{}, acquire{}, acquireAll{}, confirm{}, release{}, transfer{},
		redeem{}, revoke{}, nil, handOff{}, adopt{}, setValue{}, cordon{}, uncordon{}, preempt{}, gangStep{}, recordWrite{},
		acquireSome{}},
	typeOf[gangAction](): {gangBegin{}, gangAdd{}, gangConfirm{}, gangCancel{}},
	typeOf[result](): {renewed{}, granted{}, grantedAll{}, queued{}, busy{}, released{},
		transferred{}, Revocation{}, notExecuted{}, registered{}, farewell{}, NameInfo{}, page{},
		Validity{}, failed{}, nil, nil, changes{}, historyGone{}, nil, nil, nil, nil, keptAlive{},
		handedOff{}, adopted{}, adoptionPending{}, valueSet{}, CordonState{}, piece{},
		inspected{}, nil, gangState{}, gangPage{},
		committed{}, guardFailed{}, commitDeferred{}, partStaged{}, recordSlice{}},
	typeOf[recordStep]():   {finishCommit{}, stagePart{}},
	typeOf[recordQuery]():  {listRecords{}, recordChanges{}},
	typeOf[recordChange](): {putRecord{}, Keys{}},
	typeOf[notice]():       {offerNotice{}, renewNow{}},
}

func typeOf[T any]() reflect.Type { return reflect.TypeOf((*T)(nil)).Elem() }

// Requests.
type (
	write struct {
		Client, Number, Acknowledged uint64
		Operation                    operation
	}
	register       struct{ Nonce opaque }
	registerHolder struct {
		Nonce  opaque
		Handle Handle
	}
	goodbye struct{ Client uint64 }
	get     struct {
		Name  string
		After Token
	}
	list     struct{ Prefix, After string }
	validate struct {
		Name  string
		Token Token
	}
	watch struct {
		Prefix string
		After  *Revision
	}
	keepAlive struct {
		Client, Beat, Acknowledged uint64
		Group                      uint32
		Joins                      []join
		Leases, Waiters            mask
	}
	join struct {
		Seat   uint8
		Handle Handle
	}
)

const longestWriteHeader = 1 + 3*binary.MaxVarintLen64

var resolveBody = encode[operation](resolve{})

// encodeWrite makes a write of an operation that its caller has encoded, outside the loop.
func encodeWrite(client, number, acknowledged uint64, operation []byte) []byte {
	out := make([]byte, 1, longestWriteHeader+len(operation)) // A write is the first kind of request.
	for _, field := range [...]uint64{client, number, acknowledged} {
		out = binary.AppendUvarint(out, field)
	}
	return append(out, operation...)
}

// A mask is a set of a group's seats.
type mask string

func (m mask) has(seat uint8) bool { return int(seat/8) < len(m) && m[seat/8]&(1<<(seat%8)) != 0 }

func maskOf(seats []*seat) mask {
	var bits [seatsInGroup / 8]byte
	size := 0
	for _, s := range seats {
		bits[s.number/8] |= 1 << (s.number % 8)
		size = most(size, int(s.number/8)+1)
	}
	return mask(bits[:size])
}

// Operations, and their parts.
type (
	terms struct {
		TTL   time.Duration
		Limit uint16
		Value string
	}
	member struct {
		Name   string
		Secret opaque
	}
	renew struct {
		Lease Handle
		TTL   time.Duration
	}
	acquire struct {
		Name   string
		Secret opaque
		Terms  terms
		Wait   time.Duration
	}
	acquireAll struct {
		Members []member
		Terms   terms
	}
	acquireSome struct {
		Candidates []candidate
		Secrets    []opaque
		Terms      terms
	}
	candidate struct {
		Shared uint64 // The length of the start that it has in common with the one before.
		Rest   string
	}
	confirm  struct{ Waiter Handle }
	release  struct{ Handle Handle }
	transfer struct {
		Lease        Handle
		TicketSecret opaque
	}
	redeem struct {
		Ticket Handle
		Secret opaque
		TTL    time.Duration
		Value  string
	}
	revoke struct {
		Name  string
		Token *Token
	}
	resolve struct{}
	handOff struct{ Lease Handle }
	adopt   struct {
		Handle Handle
		Secret opaque
	}
	setValue struct {
		Lease Handle
		Value string
	}
	cordon   struct{ Name, Reason string }
	uncordon struct{ Name string }
	preempt  struct {
		Acquire acquire
		Victim  *Token
	}
	conditional struct {
		Condition Condition
		Operation leaseOperation
	}
)

// Results, and the notices.
type (
	renewed struct{ TTL time.Duration }
	granted struct {
		Token Token
		TTL   time.Duration
	}
	grantedAll struct {
		Tokens []Token
		TTL    time.Duration
	}
	queued struct {
		Waiter Token
		Ahead  uint16
	}
	busy        struct{ Name NameInfo }
	released    struct{}
	transferred struct{ Ticket Token }
	notExecuted struct{}
	registered  struct {
		Client    uint64
		IdleLimit time.Duration
	}
	farewell struct{}
	page     struct {
		Names []NameInfo
		After *string
	}
	failed struct {
		Reason  uint8
		Message string
	}
	changes struct {
		Changes []Change
		Through Revision
		More    bool
	}
	historyGone struct{ Earliest, Newest Revision }
	keptAlive   struct {
		Kept, Called mask
		Sum          uint64
		Pause        time.Duration
	}
	handedOff struct{}
	adopted   struct {
		Token Token
		TTL   time.Duration
		Name  string
		Limit uint16
	}
	adoptionPending struct {
		Ticket         Token
		TTL, Remaining time.Duration
	}
	valueSet    struct{}
	offerNotice struct{ Waiter Token }
	renewNow    struct{ Lease Token }
)

const (
	failedInvalid = iota
	failedGone
	failedRevoked
	failedFull
	failedDenied
	failedTooManyInFlight
	failedAcknowledged
	failedUnknownClient
	failedCondition
)

func failedAs(r result, reason uint8) bool {
	f, ok := r.(failed)
	return ok && f.Reason == reason
}

// handlesWon joins the secrets of op to the tokens of its result: the leases, waiter or ticket.
func handlesWon(op operation, r result) (won []Handle) {
	var secret opaque
	switch op := op.(type) {
	case acquire:
		secret = op.Secret
	case preempt:
		secret = op.Acquire.Secret
	case adopt:
		secret = op.Secret
	case redeem:
		secret = op.Secret
	case transfer:
		secret = op.TicketSecret
	case confirm:
		secret = op.Waiter.Secret
	}
	switch r := r.(type) {
	case granted:
		won = []Handle{{r.Token, secret}}
	case queued:
		won = []Handle{{r.Waiter, secret}}
	case adopted:
		won = []Handle{{r.Token, secret}}
	case adoptionPending:
		won = []Handle{{r.Ticket, secret}}
	case transferred:
		won = []Handle{{r.Ticket, secret}}
	case grantedAll:
		if some, ok := op.(acquireSome); ok {
			return some.handlesWon(r)
		}
		for i, member := range op.(acquireAll).Members {
			won = append(won, Handle{r.Tokens[i], member.Secret})
		}
	}
	return won
}
