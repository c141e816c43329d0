package tidelock

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"
)

// A Token is a fencing token. Every grant's is higher than those of all the grants before it.
type Token uint64

// A Handle controls a lease or a transfer ticket, from any client. Keep it secret.
type Handle struct {
	Token  Token
	Secret opaque
}

// Text is the form that ParseHandle, the command line and the other clients read.
func (h Handle) Text() string { return fmt.Sprintf("%d-%016x", h.Token, h.Secret) }

// String leaves out the secret, so that it cannot slip into a log.
func (h Handle) String() string { return fmt.Sprintf("%d-…", h.Token) }

// ParseHandle is the reverse of Handle.Text.
func ParseHandle(text string) (h Handle, err error) {
	if strings.HasSuffix(text, savedMark) {
		return Handle{}, errors.New("this is a saved handle, which can only be adopted; use ParseSavedHandle")
	}
	if _, err := fmt.Sscanf(text, "%d-%x", &h.Token, &h.Secret); err != nil || h.Text() != text {
		return Handle{}, errors.New("this is not a handle; one looks like 7-60c70f508a4ffb11")
	}
	return h, nil
}

// A Holder is what others can see of a lease. It describes the past: never act on Remaining.
type Holder struct {
	Token      Token
	Remaining  time.Duration
	Limit      uint16
	InTransfer bool // The name is kept for a ticket that nobody has redeemed yet.
	Revoked    bool
	Value      string
	By         Actor
	InGang     bool // Then Value is the name of the gang's lease.
}

// NameInfo says who holds a name.
type NameInfo struct {
	Name        string
	HolderCount uint32
	WaiterCount uint32
	Holders     []Holder // Oldest first. There may be room for only the first few.
	Cordon      *string  // Its reason, or nil if the name is not cordoned. GetAfter a token leaves it out.
	Waiters     []Waiter // From Get and Waiters: the first few to arrive.
}

// Validity says whether a token holds a name.
type Validity struct {
	Current   bool
	Remaining time.Duration
}

// A Revocation says how many holders can no longer renew, and when the last will have expired.
type Revocation struct {
	Holders   uint32
	Remaining time.Duration
}

// A Revision numbers all the changes in a cluster, in the order that they happened.
type Revision uint64

// A Change is a change to a name's holders. Renewals and waiters make none.
type Change struct {
	Revision Revision
	Kind     ChangeKind
	Name     string
	Token    Token
	Replaces Token  // Or zero.
	Value    string // Only if Token is new or updated.
	By       Actor  // Whoever made the change, or the holder of a lease that expired.
	InGang   bool
}

// A ChangeKind says what became of a Change's token.
type ChangeKind uint8

const (
	Granted     ChangeKind = iota // It is a new lease. If it was redeemed, it replaces the ticket.
	Transferred                   // It is a new ticket, which replaces the lease.
	Revoked                       // It stays until it is released or expires.
	Released
	Expired
	Updated  // The lease has a new value, or was adopted and kept its token.
	Cordoned // Value is the reason, and Token names the cordon. It is no holder.
	Uncordoned
)

func randomBytes() (bytes [32]byte) {
	if _, err := rand.Read(bytes[:]); err != nil {
		panic(err)
	}
	return bytes
}

func randomOpaque() opaque {
	bytes := randomBytes()
	return opaque(binary.LittleEndian.Uint64(bytes[:]))
}
