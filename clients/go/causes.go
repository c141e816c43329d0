package tidelock

import (
	"errors"
	"strings"
)

// A refusalCause tells apart failures that share a reason. Released clients cannot decode a new reason, so
// the wire has these only as the start of a message. Those words are therefore part of the protocol, and
// only this file reads them.
type refusalCause uint8

const (
	causeOther  refusalCause = iota
	causeTooNew              // A server of an earlier release takes a new request for a malformed one.
	causeQuarantine
	causeKeyRevoked
	causeGangCleared // Its wait is gone, and not its lease.
)

const needsFinalize = "this request is not supported until the cluster's servers are upgraded and an operator runs " +
	"`tidelock upgrade finalize`"

func (f failed) cause() refusalCause {
	switch {
	case f.Reason == failedInvalid && (f.Message == needsFinalize || f.Message == "the request is malformed"):
		return causeTooNew
	case f.Reason == failedFull && strings.HasPrefix(f.Message, "the cluster is new"):
		return causeQuarantine
	case f.Reason == failedDenied && strings.HasPrefix(f.Message, "this key was revoked"):
		return causeKeyRevoked
	case f.Reason == failedGone && strings.HasPrefix(f.Message, "an operator has cleared the line"):
		return causeGangCleared
	}
	return causeOther
}

func isTooNew(r result) bool {
	f, ok := r.(failed)
	return ok && f.cause() == causeTooNew
}

func refusedFor(err error, cause refusalCause) bool {
	var failure *Error
	return errors.As(err, &failure) && failure.refusal == cause
}
