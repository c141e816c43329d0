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
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"tidelock"
)

type record = resourcelock.LeaderElectionRecord

// The service hears a rival for at most 1.5 s after each try, and an elector's own pauses are longer.
const rivalsPause = 250 * time.Millisecond

// A Lock is one candidate's view of an election.
type Lock struct {
	client         *tidelock.Client
	name, identity string

	mu          sync.Mutex
	lease       *tidelock.Lease // Nil unless it holds the name.
	term        context.Context // The lease's first context. A term never outlasts a doubt.
	leading     bool            // The elector thinks that it leads: it has had a lease, and has not stepped down.
	failing     bool            // The elector's last attempt to lead has failed.
	stepsDownBy time.Time       // Set when the lease ends under an elector that is leading.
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

// Get says who leads, or that the lock is not found if the name is free or overdue. It gives this
// candidate's identity only while this Lock holds the lease, because IsLeader compares the two.
func (l *Lock) Get(ctx context.Context) (*record, []byte, error) {
	l.mu.Lock()
	leading, lease := l.electorLeads(), l.lease
	holds := lease != nil && l.term.Err() == nil
	l.mu.Unlock()
	// An elector calls Get on its way to OnStoppedLeading, so a leader's Get must never wait.
	if holds {
		return recordOf(l.identity, lease.SafeUntil().Sub(tidelock.Now()))
	}
	if leading {
		return recordOf("", 0)
	}

	info, err := l.client.Get(ctx, l.name)
	if err != nil {
		return nil, nil, err
	}
	if len(info.Holders) == 0 || isOverdue(info) {
		return nil, nil, apierrors.NewNotFound(schema.GroupResource{Group: "tidelock", Resource: "leases"}, l.name)
	}
	holder := info.Holders[0]
	if holder.Value == l.identity {
		return recordOf(fmt.Sprintf("%s (token %d)", holder.Value, holder.Token), holder.Remaining)
	}
	return recordOf(holder.Value, holder.Remaining)
}

// A service in doubt keeps a lease beyond its deadline, until it has heard a rival for long enough.
func isOverdue(info tidelock.NameInfo) bool {
	return len(info.Holders) > 0 && info.Holders[0].Remaining <= time.Millisecond
}

// A record that changes at every read stops candidates from timing out a lease that is alive.
func recordOf(holder string, remaining time.Duration) (*record, []byte, error) {
	now := metav1.Now()
	return &record{HolderIdentity: holder, RenewTime: now, LeaseDurationSeconds: int(remaining/time.Second) + 1},
		[]byte(now.Format(time.RFC3339Nano)), nil
}

// The time limit is for an elector whose events do not reach RecordEvent.
func (l *Lock) electorLeads() bool {
	return l.leading && (l.lease != nil || time.Now().Before(l.stepsDownBy))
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
	l.leading = l.leading || err == nil
	// An attempt that was cancelled has not failed: the candidate is quitting, and has stopped its leader.
	if err == nil || !errors.Is(ctx.Err(), context.Canceled) {
		l.failing = err != nil
	}
	return err
}

func (l *Lock) lead(ctx context.Context, ttl time.Duration) error {
	switch {
	case l.lease != nil:
		return l.renew(ctx, ttl)
	case ttl == 0:
		return errors.New("tidelock: the LeaseDuration must be at least a second")
	case l.electorLeads():
		return l.errInDoubt()
	}
	// Only the elector renews, so that the lease expires when that stops.
	options := tidelock.Options{TTL: ttl, Value: l.identity, ManualRenewal: true}
	lease, err := l.client.TryAcquire(ctx, l.name, options)
	for errors.Is(err, tidelock.ErrBusy) && l.staysARival(ctx) {
		lease, err = l.client.TryAcquire(ctx, l.name, options)
	}
	if err == nil {
		l.lease, l.term = lease, lease.Context()
	}
	return err
}

// staysARival pauses, if the holder is overdue, and says whether to try again.
func (l *Lock) staysARival(ctx context.Context) bool {
	if info, err := l.client.Get(ctx, l.name); err != nil || !isOverdue(info) {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(rivalsPause):
		return true
	}
}

func (l *Lock) renew(ctx context.Context, ttl time.Duration) error {
	if l.term.Err() == nil {
		if err := l.lease.Renew(ctx, 0); l.term.Err() == nil {
			return err
		}
	}
	// The elector would take a new lease for a renewal, and so miss that another may have led in
	// between. It steps down if it fails for its RenewDeadline, which is less than this.
	l.stepsDownBy = time.Now().Add(ttl + time.Second)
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
	if l.failing {
		return nil
	}
	// OnStoppedLeading waits for us, so we must not wait out a partition.
	timeout, released := time.NewTimer(safeFor/4), make(chan error, 1)
	defer timeout.Stop()
	go func() { released <- l.client.Release(ctx, handle) }()
	select {
	case err := <-released:
		return err
	case <-timeout.C:
		return fmt.Errorf("tidelock: the release of %s has had no answer yet", l.name)
	}
}

func (l *Lock) errInDoubt() error {
	return fmt.Errorf("tidelock: the lease on %s fell into doubt, so this term is over", l.name)
}

// RecordEvent notes that the elector has stepped down, so that it may campaign again at once. It
// publishes nothing: a watch on the name gives the same events.
func (l *Lock) RecordEvent(event string) {
	if event == "stopped leading" {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.leading, l.stepsDownBy = false, time.Time{}
	}
}

// Identity names this candidate.
func (l *Lock) Identity() string { return l.identity }

// Describe names the election.
func (l *Lock) Describe() string { return "tidelock:" + l.name }
