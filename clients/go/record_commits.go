package tidelock

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	longestCommitBackoff = 200 * time.Millisecond
	mostCommitParts      = mostCommitBytes/mostCommitPart + 1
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
	mayHoldParts := false // At the service.
	defer func() {
		if mayHoldParts {
			s.discardParts(finish)
		}
	}()
	for lacksParts := true; ; {
		if lacksParts {
			mayHoldParts = ctx.Err() == nil
			if err := s.stage(ctx, finish.Upload, parts); err != nil {
				return Committed{}, err
			}
		}
		answer, err := s.client.If(s.condition).write(ctx, recordWrite{s.name, finish})
		deferred, isDeferred := answer.(commitDeferred)
		if mayHoldParts = !deferred.LacksParts; !isDeferred {
			done, err := expect[committed](answer, err)
			mayHoldParts = err != nil && !errors.Is(err, ErrConflict)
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

// discardParts sends a Finish that names a part too many. That cannot commit, and frees the others.
func (s Space) discardParts(finish finishCommit) {
	if finish.Parts == 0 || finish.Parts == mostCommitParts { // The latter lapse.
		return
	}
	finish.Parts, finish.Rest = finish.Parts+1, ""
	go s.client.session.run(context.Background(), newWrite(recordWrite{s.name, finish}))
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
