package tidelock

import "errors"

// An effect says whether a call has revoked a holder, or spent a handle or a ticket. No release undoes
// those, so a call's effect only rises. See "Calls of several steps" in docs/internals/protocol.md.
type effect int

const (
	effectNone effect = iota
	effectMaybe
	effectDone
)

// effectOf gives the effect of a preempt that ended with err.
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

// reportSpent gives the error with which an adoption or a redemption ends. spent is the write that has
// spent its handle or its ticket, or nil. A retry that finds nothing left has had no effect of its own.
func (c *Client) reportSpent(spent *task, err error) error {
	isLost := isLoss(err)
	if err == nil || spent == nil || (isLost && spent.resumed) {
		return err
	}
	if !isLost && !errors.Is(err, ErrStaleGrant) {
		c.session.leaveUnclaimed(spent)
	}
	return halfDone(err)
}

func isLoss(err error) bool { return errors.Is(err, ErrGone) || errors.Is(err, ErrRevoked) }
