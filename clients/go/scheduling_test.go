package tidelock

import (
	"errors"
	"testing"
	"time"
)

func TestASuccessorAdoptsALease(t *testing.T) {
	old, next := connect(t, patient(t)), connect(t, patient(t))
	first := must(old.Acquire(ctx, t.Name(), Options{TTL: 6 * time.Second}))
	must(next.Acquire(ctx, t.Name()+"/later", long)) // So the kept token is below this client's highest.
	failsAs(t, first.HandOff(first.Context()), nil)
	second := must(next.Adopt(ctx, first.Handle(), Options{}))
	equal(t, []any{first.Safe(), second.Token()}, []any{false, first.Token()})
	failsAs(t, errOf(old.Adopt(ctx, first.Handle(), Options{})), ErrGone)

	promised := second.SafeUntil()
	text := second.Handle().Text()
	equal(t, errOf(ParseHandle(text)) != nil, true)
	third := must(old.Adopt(ctx, must(ParseSavedHandle(text)), Options{}))
	equal(t, []bool{Now() > promised, second.Safe(), third.Token() > second.Token()}, []bool{true, false, true})
}

func TestADeferredReleaseUndoesNoHandOffAndNoTransfer(t *testing.T) {
	old, next := connect(t, patient(t)), connect(t, patient(t))
	lease := must(old.Acquire(ctx, t.Name(), long))
	failsAs(t, lease.HandOff(ctx), nil)
	failsAs(t, lease.Release(ctx), ErrInvalid)
	lease = must(next.Adopt(ctx, lease.Handle(), Options{}))

	for round := 0; round < 200; round++ {
		held, work := lease, lease.Context()
		released := later(func() (any, error) {
			for work.Err() == nil {
			}
			return nil, held.Release(ctx)
		})
		ticket := must(held.Transfer(ctx))
		failsAs(t, errOf(released()), ErrGone)
		lease = must(next.Redeem(ctx, ticket, long))
	}
	must(next.Revoke(ctx, t.Name(), lease.Token()))
	failsAs(t, lease.HandOff(ctx), ErrRevoked)
	failsAs(t, lease.Release(ctx), nil)
}

func TestALeaderCordonsAndPreempts(t *testing.T) {
	leader, runner := connect(t, patient(t)), connect(t, patient(t))
	election, machine := t.Name()+"-leader", t.Name()+"/machine"
	seen := runner.Observe(election)
	equal(t, must(seen.Next(ctx)) == nil, true)
	term := must(leader.Campaign(ctx, election, "here", long.TTL))
	equal(t, must(seen.Next(ctx)).Value, "here")
	leads := Condition{election, term.Token()}
	asLeader := Options{TTL: long.TTL, IfHeld: leads}

	watch := must(leader.Watch(ctx, machine))
	job := must(runner.Acquire(ctx, machine, Options{TTL: 30 * time.Second}))
	failsAs(t, job.SetValue(ctx, "running"), nil)
	equal(t, must(leader.If(leads).Cordon(ctx, machine, "fan")), CordonState{true, 1})
	var busy *Error
	equal(t, errors.As(errOf(leader.Preempt(ctx, machine, 0, asLeader)), &busy), true)
	for _, info := range []NameInfo{*busy.Busy, must(leader.Get(ctx, machine))} {
		equal(t, []any{*info.Cordon, info.HolderCount, len(info.Holders), info.Holders[0].Value},
			[]any{"fan", uint32(1), 1, "running"})
	}
	must(leader.Uncordon(ctx, machine))

	preempted := later(func() (*Lease, error) { return leader.Preempt(ctx, machine, job.Token(), asLeader) })
	<-job.Context().Done()
	failsAs(t, job.Release(ctx), nil)
	must(preempted())
	var kinds []ChangeKind
	for len(kinds) < 7 {
		for _, change := range must(watch.Next(ctx)) {
			kinds = append(kinds, change.Kind)
			equal(t, change.Replaces, Token(0))
		}
	}
	equal(t, kinds, []ChangeKind{Granted, Updated, Cordoned, Uncordoned, Revoked, Released, Granted})

	failsAs(t, term.Release(ctx), nil)
	equal(t, must(seen.Next(ctx)) == nil, true)
	failsAs(t, errOf(leader.Acquire(ctx, machine+"2", asLeader)), ErrConditionFailed)
	failsAs(t, errOf(leader.If(leads).Revoke(ctx, machine, 0)), ErrConditionFailed)
}
