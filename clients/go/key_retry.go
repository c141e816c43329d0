package tidelock

import (
	"context"
	"time"
)

const (
	keyRetryLasts  = 2 * time.Second
	timeToAskAgain = 500 * time.Millisecond // A wait that ran out between two denials would end as busy.
)

// A rotation with no grace ends a key a moment before its client can read the new one. So a call that
// waits, or a release, asks again for a while, and only then takes such a denial to be final.
type keyRetry struct{ endsAt time.Time }

// bears takes each of the call's outcomes. It is true of a denial after which the call should ask again.
func (p *keyRetry) bears(ctx context.Context, err error) bool {
	if !refusedFor(err, causeKeyRevoked) {
		if !isSilence(err) {
			p.endsAt = time.Time{}
		}
		return false
	}
	if p.endsAt.IsZero() {
		p.endsAt = time.Now().Add(keyRetryLasts)
	}
	deadline, ends := ctx.Deadline()
	return time.Until(p.endsAt) > 0 && (!ends || time.Until(deadline) > timeToAskAgain)
}
