package tidelock

import "fmt"

// A Code says how a call failed. Test for one with errors.Is.
type Code string

func (c Code) Error() string { return string(c) }

// After any of these, the call has left nothing behind, and never will.
const (
	ErrBusy        Code = "busy"         // Others hold the name or are ahead in the wait queue, or it is cordoned.
	ErrGone        Code = "gone"         // The lease or ticket has ended, or the handle is wrong.
	ErrRevoked     Code = "revoked"      // The lease runs to its deadline and no further.
	ErrFull        Code = "full"         // One of the service's tables, or a quota, is at its limit.
	ErrInvalid     Code = "invalid"      // A bad name, TTL, limit or value.
	ErrDenied      Code = "denied"       // This client's key does not give the right to do that.
	ErrRejected    Code = "rejected"     // This client's key, version or number of replicas is not the cluster's.
	ErrHistoryGone Code = "history_gone" // The changes that a watch needs next are forgotten.
	ErrNotExecuted Code = "not_executed" // No answer in time. Calling again is safe.
	ErrUnsupported Code = "unsupported"  // This system has no clock that is safe for holding a lease.

	ErrConditionFailed Code = "condition_failed" // The lease that the Condition names has ended.
	ErrConflict        Code = "conflict"         // A record is not as a Guard or a revision says.
)

const (
	// ErrTooLate means that the grant took longer than its TTL to arrive. It is being released.
	ErrTooLate Code = "too_late"
	// ErrStaleGrant means that the grant's token is not above one that this client had before it asked.
	// So the cluster has lost committed writes, and somebody else may hold the name. It is being
	// released.
	ErrStaleGrant Code = "stale_grant"
	// ErrUnknown means that the call may have taken effect, or may yet. Until the client is closed
	// it goes on asking, and gives back any lease that turns out to have been granted. After Adopt,
	// Redeem or Transfer, make the same call again, and it gets what this one won.
	ErrUnknown Code = "unknown"
)

// Why a lease's context ended, as context.Cause gives it. It can also be ErrRevoked or ErrGone.
const (
	ErrInDoubt Code = "in_doubt" // No renewal succeeded before a quarter of the TTL was left.
	ErrGivenUp Code = "given_up" // It was released, transferred or detached, or its client was closed.
)

var (
	causeInDoubt = &Error{Code: ErrInDoubt, Message: "the lease was not renewed in time, and may soon pass on"}
	causeRevoked = &Error{Code: ErrRevoked, Message: "the lease was revoked"}
	causeLost    = &Error{Code: ErrGone, Message: "the lease has ended"}
	causeGivenUp = &Error{Code: ErrGivenUp, Message: "the lease was released, transferred or detached"}
	causeClosed  = &Error{Code: ErrGivenUp, Message: "the lease's client was closed"}
)

// An Error is what every call on a cluster fails with. If the call's context ended it, it also
// wraps the context's error.
type Error struct {
	Code    Code
	Message string    // For a person.
	Busy    *NameInfo // Who is in the way, for an ErrBusy that did not wait.
	cause   error
	refusal refusalCause
}

func (e *Error) Error() string        { return "tidelock: " + e.Message }
func (e *Error) Is(target error) bool { return target == e.Code }
func (e *Error) Unwrap() error        { return e.cause }

var finalCodes = map[uint8]Code{failedInvalid: ErrInvalid, failedGone: ErrGone,
	failedRevoked: ErrRevoked, failedFull: ErrFull, failedDenied: ErrDenied, failedCondition: ErrConditionFailed}

// expect gives the result if it is a T, and otherwise the error that it stands for.
func expect[T any](r result, err error) (T, error) {
	wanted, ok := r.(T)
	if err == nil && !ok {
		err = errorOf(r)
	}
	return wanted, err
}

func errorOf(r result) error {
	switch r := r.(type) {
	case busy:
		if r.Name = r.Name.withCordon(); r.Name.Cordon != nil {
			return &Error{Code: ErrBusy, Busy: &r.Name, Message: r.Name.Name + " is cordoned"}
		}
		return &Error{Code: ErrBusy, Busy: &r.Name, Message: fmt.Sprintf(
			"%s is busy: %d holding, %d waiting", r.Name.Name, r.Name.HolderCount, r.Name.WaiterCount)}
	case historyGone:
		return &Error{Code: ErrHistoryGone, Message: fmt.Sprintf("that history is gone: a watch can now "+
			"resume after revisions %d to %d; start a new one, and list the names again", r.Earliest, r.Newest)}
	case guardFailed:
		return &Error{Code: ErrConflict, Message: fmt.Sprintf(
			"nothing was done: a record is not as the write expects (guard %d); read it again", r.Guard)}
	case failed:
		if code, final := finalCodes[r.Reason]; final {
			return &Error{Code: code, Message: r.Message, refusal: r.cause()}
		}
		return &Error{Code: ErrUnknown, Message: r.Message}
	}
	return &Error{Code: ErrUnknown, Message: fmt.Sprintf("the service answered with an unexpected %T", r)}
}
