package tidelock

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// A Gang is the names that belong to one lease. See Lease.AcquireGang.
type Gang struct {
	Name    string   // The lease's,
	Token   Token    // and its token, or zero if it is free.
	Ready   uint32   // How many members are granted, or kept for the gang.
	Members []Member // In byte order. None if the lease has no gang.
}

// A Member is one name of a gang. Its token is zero while the gang waits.
type Member struct {
	Name  string
	Token Token
}

type (
	gangAction any
	gangStep   struct {
		Lease  Handle
		Digest opaque
		Action gangAction
	}
	gangBegin struct {
		Size uint32
		Wait time.Duration
	}
	gangAdd struct {
		First uint32
		Names string
	}
	gangConfirm struct{}
	gangCancel  struct{}
	gangState   struct {
		Stage uint8
		Pause time.Duration
		Name  string
	}
	readGang struct {
		Name         string
		First, Count uint32
	}
	gangPage struct {
		Lease       Token
		Attempt     uint64
		Stage       uint8
		Size, Ready uint32
		Names       string
		Tokens      []Token
	}
)

const (
	gangFilling = iota
	gangJoining
	gangWaiting
	gangGranting
	gangHeld
	gangEnding
	gangEnded

	gangRequestsAtOnce = 32
	gangRetryPause     = 10 * time.Millisecond
)

// AcquireGang adds up to 16,384 names to this exclusive lease, all or none, each with a token of its own.
// It stays in their wait queues until ctx ends. From then on they are safe, renewed, transferred and released
// with the lease. A lease can have one gang. After ErrUnknown, call again with the same names, or release the
// lease.
func (l *Lease) AcquireGang(ctx context.Context, names []string) (Gang, error) {
	return l.client.If(Condition{}).AcquireGang(ctx, l.handle, names)
}

// TryAcquireGang is AcquireGang without waiting.
func (l *Lease) TryAcquireGang(ctx context.Context, names []string) (Gang, error) {
	return l.client.If(Condition{}).TryAcquireGang(ctx, l.handle, names)
}

// AcquireGang is Lease.AcquireGang under the condition, which must still be met at the grant.
func (c Conditional) AcquireGang(ctx context.Context, lease Handle, names []string) (Gang, error) {
	return (&gangCall{Conditional: c, lease: lease, wait: widestWait}).acquire(ctx, names)
}

// TryAcquireGang is Lease.TryAcquireGang under the condition.
func (c Conditional) TryAcquireGang(ctx context.Context, lease Handle, names []string) (Gang, error) {
	return (&gangCall{Conditional: c, lease: lease}).acquire(ctx, names)
}

type gangCall struct {
	Conditional
	lease        Handle
	wait         time.Duration
	digest       opaque
	size         uint32
	parts        []gangAdd
	hasBegun     bool // The service has, or may have, a gang of this call's.
	begunAs      *identity
	isBlocked    bool // The service's last word was that some member is taken.
	mayBeGranted bool
	timeout      keyRetry
	offer        chan struct{} // Signals the service's notices, once the gang has had to wait.
}

func (g *gangCall) acquire(ctx context.Context, names []string) (gang Gang, err error) {
	if g.digest, g.parts, err = planGang(names); err != nil {
		return Gang{}, err
	}
	g.size = uint32(len(names))
	self := g.client.gangs.enter(ctx, g.lease.Token, g.digest)
	defer self.leave()
	defer g.stopListening()
	// A call that may not wait begins only once more, so that it ends however often it is paused.
	for lapses := 0; ; lapses++ {
		var state gangState
		if state, err = g.attempt(ctx, self); err == nil {
			gang, err = g.client.Gang(ctx, state.Name)
		}
		if !g.mayTryAgain(ctx, err, lapses) || !g.client.rest(ctx, most(state.Pause, gangRetryPause)) {
			break
		}
	}
	if err == nil && (gang.Token != g.lease.Token || len(gang.Members) == 0) {
		err = causeLost
	}
	if err != nil {
		return Gang{}, g.giveUp(ctx, self, err.(*Error))
	}
	return gang, nil
}

// A call that may wait is told ErrBusy only if it took over the gang of one that might not.
func (g *gangCall) mayTryAgain(ctx context.Context, err error, lapses int) bool {
	if g.wait == 0 {
		return err == errGangLapsed && lapses == 0
	}
	return g.timeout.bears(ctx, err) || isSilence(err) || errors.Is(err, ErrBusy)
}

// A lapse says nothing of the gang's names.
var errGangLapsed error = &Error{Code: ErrNotExecuted, Message: "the gang lost its places"}

// attempt returns no error only once the gang is held.
func (g *gangCall) attempt(ctx context.Context, self *gangCaller) (state gangState, err error) {
	waitIsOver := func() error { return &Error{Code: ErrNotExecuted, cause: ctx.Err(), Message: "the wait was over"} }
	for state.Stage = gangEnding; ; {
		if !self.mustWait() {
			state, err = g.send(ctx, gangBegin{g.size, g.wait}, g.condition)
			g.begunAs = g.identity()
		}
		if err != nil || state.Stage < gangEnding {
			break
		}
		if !g.client.rest(ctx, most(state.Pause, gangRetryPause)) {
			return state, waitIsOver()
		}
	}
	g.hasBegun = g.hasBegun || err == nil || errors.Is(err, ErrUnknown)
	if err == nil && state.Stage == gangFilling {
		err = inParallel(len(g.parts), func(i int) error {
			_, err := g.send(ctx, g.parts[i], Condition{})
			return err
		})
	}
	for err == nil {
		state, err = g.send(ctx, gangConfirm{}, g.condition)
		if err == nil {
			g.isBlocked, g.timeout = state.Stage == gangWaiting, keyRetry{}
		}
		if state.Stage == gangGranting || state.Stage == gangHeld {
			g.condition, g.mayBeGranted = Condition{}, true
		}
		if g.mayBeGranted = g.mayBeGranted || errors.Is(err, ErrUnknown); err != nil || state.Stage == gangHeld {
			break
		}
		if state.Stage == gangEnded || state.Stage == gangFilling { // Another call may have begun it anew.
			return state, errGangLapsed
		}
		if !g.restUntilTold(ctx, state.Pause) {
			return state, waitIsOver()
		}
		if g.isBlocked && g.wait == 0 { // It took over the gang of a call that might wait.
			return state, waitIsOver()
		}
	}
	return state, err
}

// restUntilTold is Client.rest, but a notice that the gang's offer has come cuts the pause short. Of
// two calls for one gang, the last to rest is told, and its confirm serves both.
func (g *gangCall) restUntilTold(ctx context.Context, pause time.Duration) bool {
	if !g.isBlocked || g.wait == 0 {
		return g.client.rest(ctx, pause)
	}
	if g.offer == nil {
		g.offer = make(chan struct{}, 1)
	}
	s := g.client.session
	s.do(func() { s.gangOffers[g.lease.Token] = g.offer })
	timer := time.NewTimer(pause)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-g.offer:
	case <-ctx.Done():
	case <-g.client.open.Done():
	}
	return ctx.Err() == nil && g.client.open.Err() == nil
}

func (g *gangCall) stopListening() {
	if s := g.client.session; g.offer != nil {
		s.do(func() {
			if s.gangOffers[g.lease.Token] == g.offer {
				delete(s.gangOffers, g.lease.Token)
			}
		})
	}
}

func (g *gangCall) send(ctx context.Context, action gangAction, condition Condition) (gangState, error) {
	return expect[gangState](g.client.If(condition).write(ctx, gangStep{g.lease, g.digest, action}))
}

func (g *gangCall) identity() (who *identity) {
	s := g.client.session
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.identity
}

// giveUp leaves the wait queues. The answer to that tells whether the gang was granted after all.
func (g *gangCall) giveUp(ctx context.Context, self *gangCaller, failure *Error) error {
	if wasLast := self.giveUp(); wasLast && g.hasBegun && failure.Busy == nil && failure.Code != ErrGone {
		briefly, cancel := context.WithTimeout(context.Background(), closingTime)
		defer cancel()
		// Only the client of the latest begin can cancel, and that may have been evicted since.
		if who := g.identity(); who == nil || who != g.begunAs {
			g.send(briefly, gangBegin{Size: g.size}, Condition{})
		}
		if state, err := g.send(briefly, gangCancel{}, Condition{}); err == nil {
			g.mayBeGranted = state.Stage < gangEnding
		}
	}
	switch {
	case g.mayBeGranted: // A lease that is gone may have passed on, with its gang.
		return &Error{Code: ErrUnknown, cause: ctx.Err(), Message: "the lease may have its gang: " + failure.Message}
	case isSilence(failure) && g.isBlocked, failure.refusal == causeGangCleared:
		return &Error{Code: ErrBusy, cause: ctx.Err(), Message: "some of the gang's names were still busy when the wait was over"}
	case isSilence(failure):
		return &Error{Code: ErrNotExecuted, cause: ctx.Err(), Message: "the gang was not granted: no answer came in time"}
	}
	return failure
}

// Gang reads all the members of the gang of that name's lease.
func (c *Client) Gang(ctx context.Context, name string) (Gang, error) {
	for {
		gang, err := c.readGang(ctx, name)
		if err != errGangChanged || !c.rest(ctx, gangRetryPause) {
			return gang, err
		}
	}
}

var errGangChanged error = &Error{Code: ErrNotExecuted, Message: "the gang was changing its holder"}

func (c *Client) readGang(ctx context.Context, name string) (Gang, error) {
	first, err := expect[gangPage](c.session.read(ctx, readGang{name, 0, mostPartNames}))
	if err != nil {
		return Gang{}, err
	}
	members := make([]Member, least(int(first.Size), mostMembers))
	err = inParallel((len(members)+mostPartNames-1)/mostPartNames, func(part int) (err error) {
		for at, end := part*mostPartNames, least((part+1)*mostPartNames, len(members)); at < end; {
			page := first
			if at > 0 {
				if page, err = expect[gangPage](c.session.read(ctx, readGang{name, uint32(at), uint32(end - at)})); err != nil {
					return err
				}
			}
			names := unpackNames(page.Names)
			if page.Stage == gangGranting || page.Lease != first.Lease || page.Attempt != first.Attempt ||
				(page.Stage == gangHeld) != (first.Stage == gangHeld) || len(names) == 0 || len(names) > end-at {
				return errGangChanged
			}
			for i, member := range names {
				if members[at+i].Name = member; i < len(page.Tokens) {
					members[at+i].Token = page.Tokens[i]
				}
			}
			at += len(names)
		}
		return nil
	})
	if err != nil {
		return Gang{}, err
	}
	return Gang{name, first.Lease, first.Ready, members}, nil
}

// rest is false if ctx has ended, or the client is closed.
func (c *Client) rest(ctx context.Context, d time.Duration) bool {
	return nap(d, c.open.Done(), ctx.Done()) && ctx.Err() == nil && c.open.Err() == nil
}

// inParallel runs some jobs at a time, and starts no more after the first error, which it returns.
func inParallel(jobs int, run func(int) error) (first error) {
	var next atomic.Int64
	var once sync.Once
	var workers sync.WaitGroup
	for i := 0; i < least(jobs, gangRequestsAtOnce); i++ {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for job := next.Add(1); job <= int64(jobs); job = next.Add(1) {
				if err := run(int(job - 1)); err != nil {
					once.Do(func() { first = err })
					next.Store(int64(jobs))
				}
			}
		}()
	}
	workers.Wait()
	return first
}
