package tidelock

import "errors"

// An effect says whether a call has revoked a holder, or spent a handle or a ticket. No release undoes
// those, so a call's effect only rises. See "Calls of several steps" in docs/protocol.md.
type effect int

const (
	effectNone effect = iota
	effectMaybe
	effectDone
)

// effectOf gives the effect of a preempt, an adopt or a redeem that ended with err.
func effectOf(err error) effect {
	switch {
	case err == nil || errors.Is(err, ErrTooLate):
		return effectDone
	case errors.Is(err, ErrUnknown):
		return effectMaybe
	}
	return effectNone
}

// report gives the error with which a call that has had this effect ends.
func (e effect) report(err error) error {
	if err == nil || e != effectDone {
		return err
	}
	return halfDone(err)
}
