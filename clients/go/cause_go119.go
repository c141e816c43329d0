//go:build !go1.20

package tidelock

import "context"

// Before Go 1.20 a context has no cause.
func withCancelCause(parent context.Context) (context.Context, func(cause error)) {
	ctx, cancel := context.WithCancel(parent)
	return ctx, func(error) { cancel() }
}
