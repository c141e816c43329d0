package tidelock

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	longestCommitBackoff = 200 * time.Millisecond
	mostNameBytes        = 255
)

// Commit checks all the guards, and then makes all the changes or none.
func (s Space) Commit(ctx context.Context, commit Commit) (Committed, error) {
	encoded := commit.encoded()
	if len(encoded) > mostCommitBytes {
		return Committed{}, &Error{Code: ErrInvalid, Message: fmt.Sprintf("the commit is %d bytes long; at most %d "+
			"are allowed, and a value may have 65536", len(encoded), mostCommitBytes)}
	}
	parts, finish := split(encoded, mostCommitPart-least(len(s.condition.Name), mostNameBytes))
	session, began := s.client.session, Now()
	for lacksParts := true; ; {
		if lacksParts {
			if err := s.stage(ctx, finish.Upload, parts); err != nil {
				return Committed{}, err
			}
		}
		answer, err := s.client.If(s.condition).write(ctx, recordWrite{s.name, finish})
		deferred, isDeferred := answer.(commitDeferred)
		if !isDeferred {
			done, err := expect[committed](answer, err)
			return Committed{done.Revision, done.Deleted}, err
		}
		// The pause grows with the wait, or a crowd that is over the rate would fill the log.
		waited := Now().Sub(began)
		pause := most(deferred.Pause, least(waited/2, longestCommitBackoff))
		lacksParts = deferred.LacksParts
		isOver := waited+pause > session.config.RetryFor
		if isOver && !lacksParts {
			return Committed{}, &Error{Code: ErrFull, Message: "nothing was done: the space is over its rate; " +
				"an operator can raise that with `tidelock set-space --rate`"}
		}
		if isOver || !s.pause(ctx, pause) {
			return Committed{}, session.silence(ctx, ErrNotExecuted)
		}
	}
}

func (c Commit) encoded() string {
	changes := make([]recordChange, 0, len(c.Puts)+len(c.Deletes))
	for _, put := range c.Puts {
		changes = append(changes, putRecord{Key: put.Key, Value: put.Value})
	}
	for _, keys := range c.Deletes {
		changes = append(changes, keys)
	}
	return string(encode(wireCommit{c.Guards, changes}))
}

// split cuts parts from the front until the rest fits room.
func split(encoded string, room int) (parts []string, finish finishCommit) {
	for len(encoded) > room {
		size := least(len(encoded), mostCommitPart)
		parts, encoded = append(parts, encoded[:size]), encoded[size:]
	}
	if len(parts) > 0 {
		finish.Upload, finish.Parts = randomOpaque(), uint8(len(parts))
	}
	finish.Rest = encoded
	return parts, finish
}

func (s Space) stage(ctx context.Context, upload opaque, parts []string) error {
	tasks := make([]*task, len(parts))
	for index, part := range parts {
		tasks[index] = newWrite(recordWrite{s.name, stagePart{upload, uint8(index), part}})
	}
	_, err := runAll[partStaged](ctx, s.client.session, tasks)
	if errors.Is(err, ErrUnknown) { // Whatever became of the part, nothing finishes the commit.
		return s.client.session.silence(ctx, ErrNotExecuted)
	}
	return err
}

// pause is false if ctx has ended, or the client has closed.
func (s Space) pause(ctx context.Context, length time.Duration) bool {
	return nap(length, ctx.Done(), s.client.open.Done()) && ctx.Err() == nil
}
