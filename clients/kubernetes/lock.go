// Package kubernetes lets client-go's leaderelection package run on Tidelock.
//
//	lock, err := kubernetes.NewLock(client, "leader/scheduler", hostname)
//	if err != nil {
//		return err
//	}
//	leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
//		Lock: lock, LeaseDuration: 15 * time.Second, RenewDeadline: 10 * time.Second, RetryPeriod: 2 * time.Second,
//		Callbacks: leaderelection.LeaderCallbacks{OnStartedLeading: lock.Guard(schedule), OnStoppedLeading: exit},
//	})
//
// The lock is an exclusive lease, whose TTL is the LeaseDuration in whole seconds and whose value is
// the leader's identity. The service decides when it has expired, and not the other candidates.
package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"tidelock"
)

type record = resourcelock.LeaderElectionRecord

// A Lock is one candidate's view of an election.
type Lock struct {
	client         *tidelock.Client
	name, identity string
	failing        atomic.Bool // The elector's last attempt to lead has failed.

	mu        sync.Mutex
	lease     *tidelock.Lease // Nil unless it leads.
	term      context.Context // The lease's first context. A term never outlasts a doubt.
	restUntil time.Time
}

var _ resourcelock.Interface = (*Lock)(nil)

// NewLock enters a candidate in the election with that name. It sends nothing yet.
func NewLock(client *tidelock.Client, name, identity string) (*Lock, error) {
	// A record without a holder means a resignation. That succeeds, so every such candidate would lead.
	if identity == "" {
		return nil, errors.New("tidelock: a candidate's identity must not be empty")
	}
	return &Lock{client: client, name: name, identity: identity}, nil
}

// Guard makes an OnStartedLeading that gives lead the fencing token, and a context that is also
// cancelled when the lease is in doubt. Use it: leaderelection's own context can outlive the lease,
// since it counts from the answer to a renewal, on a clock that stops in a suspension.
func (l *Lock) Guard(lead func(context.Context, tidelock.Token)) func(context.Context) {
	return func(elected context.Context) {
		l.mu.Lock()
		lease, term := l.lease, l.term
		l.mu.Unlock()
		if lease == nil {
			return
		}
		ctx, cancel := context.WithCancel(term)
		go func() {
			<-elected.Done()
			cancel()
		}()
		lead(guarded{ctx, term}, lease.Token())
	}
}

// guarded asks the term first, which makes that look at the clock.
type guarded struct {
	context.Context
	term context.Context
}

func (g guarded) Done() <-chan struct{} { _ = g.term.Err(); return g.Context.Done() }
func (g guarded) Err() error            { _ = g.term.Err(); return g.Context.Err() }

// Get says who leads, or that the lock is not found if the name is free.
func (l *Lock) Get(ctx context.Context) (*record, []byte, error) {
	info, err := l.client.Get(ctx, l.name)
	if err != nil {
		l.noteAttempt(ctx, err)
		return nil, nil, err
	}
	if len(info.Holders) == 0 {
		return nil, nil, apierrors.NewNotFound(schema.GroupResource{Group: "tidelock", Resource: "leases"}, l.name)
	}
	// A record that changes at every read stops candidates from timing out a lease that is alive.
	holder, now := info.Holders[0], metav1.Now()
	return &record{HolderIdentity: holder.Value, RenewTime: now, LeaseDurationSeconds: int(holder.Remaining/time.Second) + 1},
		[]byte(now.Format(time.RFC3339Nano)), nil
}

// Create is the same as Update.
func (l *Lock) Create(ctx context.Context, wanted record) error { return l.Update(ctx, wanted) }

// Update acquires or renews the lease, or releases it if the record names no holder.
func (l *Lock) Update(ctx context.Context, wanted record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wanted.HolderIdentity == "" {
		return l.resign(ctx)
	}
	err := l.lead(ctx, time.Duration(wanted.LeaseDurationSeconds)*time.Second)
	l.noteAttempt(ctx, err)
	return err
}

// An attempt that was cancelled has not failed: the candidate is quitting, and has stopped its leader.
func (l *Lock) noteAttempt(ctx context.Context, err error) {
	if err == nil || !errors.Is(ctx.Err(), context.Canceled) {
		l.failing.Store(err != nil)
	}
}

func (l *Lock) lead(ctx context.Context, ttl time.Duration) error {
	switch {
	case l.lease != nil:
		return l.renew(ctx, ttl)
	case ttl == 0:
		return errors.New("tidelock: the LeaseDuration must be at least a second")
	case time.Now().Before(l.restUntil):
		return l.errInDoubt()
	}
	// Only the elector renews, so that the lease expires when that stops.
	lease, err := l.client.TryAcquire(ctx, l.name, tidelock.Options{TTL: ttl, Value: l.identity, ManualRenewal: true})
	if err == nil {
		l.lease, l.term = lease, lease.Context()
	}
	return err
}

func (l *Lock) renew(ctx context.Context, ttl time.Duration) error {
	if l.term.Err() == nil {
		if err := l.lease.Renew(ctx, 0); l.term.Err() == nil {
			return err
		}
	}
	// The elector would take a new lease for a renewal, and so miss that another may have led in
	// between. It steps down if it fails for its RenewDeadline, which is less than this.
	l.restUntil = time.Now().Add(ttl + time.Second)
	l.lease.Detach()
	l.lease = nil
	return l.errInDoubt()
}

// An elector that gives up at its RenewDeadline resigns first, and stops its leader only when this
// returns. A release would then let another lead too soon, so the lease is left to expire.
func (l *Lock) resign(ctx context.Context) error {
	lease := l.lease
	if l.lease = nil; lease == nil {
		return nil
	}
	safeFor, handle := lease.SafeUntil().Sub(tidelock.Now()), lease.Detach()
	if l.failing.Load() {
		return nil
	}
	// OnStoppedLeading waits for us, so we must not wait out a partition.
	patience, released := time.NewTimer(safeFor/4), make(chan error, 1)
	defer patience.Stop()
	go func() { released <- l.client.Release(ctx, handle) }()
	select {
	case err := <-released:
		return err
	case <-patience.C:
		return fmt.Errorf("tidelock: the release of %s has had no answer yet", l.name)
	}
}

func (l *Lock) errInDoubt() error {
	return fmt.Errorf("tidelock: the lease on %s fell into doubt, so this term is over", l.name)
}

// RecordEvent does nothing: a watch on the name gives the same events.
func (l *Lock) RecordEvent(string) {}

// Identity names this candidate.
func (l *Lock) Identity() string { return l.identity }

// Describe names the election.
func (l *Lock) Describe() string { return "tidelock:" + l.name }
