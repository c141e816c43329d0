package tidelock

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAGangIsGrantedAndPassedOnAsOne(t *testing.T) {
	first, second := connect(t, patient(t)), connect(t, patient(t))
	names := make([]string, 1000)
	for i := range names {
		names[i] = fmt.Sprintf("%s/%d/%s", t.Name(), i, strings.Repeat("x", i%200))
	}
	job := must(first.Acquire(ctx, t.Name(), long))
	gang := must(job.AcquireGang(ctx, names))
	member := gang.Members[999]
	equal(t, []any{len(gang.Members), must(first.Validate(ctx, member.Name, member.Token)).Current}, []any{1000, true})
	holder := must(second.Get(ctx, member.Name)).Holders[0]
	equal(t, []any{holder.InGang, holder.Value, holder.By.Principal, holder.By.Host[:4], holder.By.Time.IsZero()},
		[]any{true, t.Name(), "default", "127.", false})

	rival := must(second.Acquire(ctx, t.Name()+"-rival", long))
	failsAs(t, errOf(rival.TryAcquireGang(ctx, names[5:7])), ErrBusy)
	failsAs(t, errOf(rival.TryAcquireGang(ctx, []string{"a", "a"})), ErrInvalid)
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	granted := make(chan error)
	go func() { granted <- errOf(rival.AcquireGang(waiting, names[500:])) }()
	for len(must(first.Waiters(ctx, names[500], 0)).Waiters) == 0 {
		time.Sleep(10 * time.Millisecond)
	}

	redeemed := must(first.Redeem(ctx, must(job.Transfer(ctx)), long))
	equal(t, must(first.Validate(ctx, member.Name, member.Token)).Current, false)
	equal(t, must(first.Gang(ctx, t.Name())).Members[999].Token > redeemed.Token(), true)
	failsAs(t, redeemed.Release(ctx), nil)
	failsAs(t, <-granted, nil)
	failsAs(t, rival.Release(ctx), nil)
}

func TestAGangWhoseClientWasEvictedLeavesItsQueuesAtTheEndOfItsWait(t *testing.T) {
	c, other := connect(t, patient(t)), connect(t, patient(t))
	names := []string{t.Name() + "/taken", t.Name() + "/free"}
	must(other.Acquire(ctx, names[0], long))
	job := must(c.Acquire(ctx, t.Name(), long))
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	gang := later(func() (Gang, error) { return job.AcquireGang(waiting, names) })
	eventually(t, func() bool { return must(other.Get(ctx, names[1])).WaiterCount == 1 })

	// As when another write than the gang's has heard of an eviction.
	eventually(t, func() bool {
		return inLoop(c, func() bool {
			idle := len(c.session.window.all()) == 0
			if idle {
				c.session.identity = nil
			}
			return idle
		})
	})
	must(c.Revoke(ctx, "nothing", 0))
	stop()
	equal(t, errOf(gang()) != nil, true)
	equal(t, must(other.Get(ctx, names[1])).WaiterCount, uint32(0))
}

func TestAGangOfUnusedNamesIsNeverBusy(t *testing.T) {
	client := connect(t, patient(t))
	for timeout := 100 * time.Microsecond; timeout < 100*time.Millisecond; timeout += timeout / 4 {
		names := make([]string, 1000)
		for i := range names {
			names[i] = fmt.Sprintf("%s/%d/%d", t.Name(), timeout, i)
		}
		job := must(client.Acquire(ctx, t.Name(), long))
		briefly, cancel := context.WithTimeout(ctx, timeout)
		_, err := job.AcquireGang(briefly, names)
		if cancel(); err != nil && !isSilence(err) {
			t.Fatal(err)
		}
		equal(t, len(must(job.TryAcquireGang(ctx, names)).Members), len(names))
		failsAs(t, job.Release(ctx), nil)
	}
}

func TestAGangThatMayNotWaitIsBusyThoughAnotherCallWaitsForIt(t *testing.T) {
	client, names := connect(t, patient(t)), []string{t.Name()}
	obstacle, job := must(client.Acquire(ctx, t.Name(), long)), must(client.Acquire(ctx, t.Name()+"-job", long))
	granted := later(func() (Gang, error) { return job.AcquireGang(ctx, names) })
	awaitCounts(t, client, 1, 1)
	bounded, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	failsAs(t, errOf(job.TryAcquireGang(bounded, names)), ErrBusy)
	failsAs(t, bounded.Err(), nil)
	failsAs(t, obstacle.Release(ctx), nil)
	failsAs(t, errOf(granted()), nil)
	failsAs(t, job.Release(ctx), nil)
}

func TestAWaitingGangIsToldOfItsOffer(t *testing.T) {
	holder, scheduler := connect(t, patient(t)), connect(t, patient(t))
	name := t.Name() + "/machine"
	obstacle, job := must(holder.Acquire(ctx, name, long)), must(scheduler.Acquire(ctx, t.Name(), long))
	call := &gangCall{Conditional: scheduler.If(Condition{}), lease: job.handle, wait: widestWait, isBlocked: true}
	defer call.stopListening()
	var err error
	call.digest, call.parts, err = planGang([]string{name})
	failsAs(t, err, nil)
	for _, step := range []gangAction{gangBegin{1, widestWait}, call.parts[0], gangConfirm{}} {
		must(call.send(ctx, step, Condition{}))
	}
	failsAs(t, obstacle.Release(ctx), nil)
	bounded, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	equal(t, call.restUntilTold(bounded, time.Hour), true)
	equal(t, must(call.send(ctx, gangConfirm{}, Condition{})).Stage, uint8(gangHeld))
}

func TestAGangWhoseQueueIsClearedIsBusyAndKeepsItsLease(t *testing.T) {
	client, member := connect(t, patient(t)), t.Name()+"/member"
	defer must(client.Acquire(ctx, member, long)).Release(ctx)
	job, ended := must(client.Acquire(ctx, t.Name(), long)), make(chan error)
	go func() {
		_, err := job.AcquireGang(ctx, []string{member})
		ended <- err
	}()
	eventually(t, func() bool { return must(client.Get(ctx, member)).WaiterCount == 1 })
	operate(t, "revoke", member, "--waiters")
	equal(t, errors.Is(<-ended, ErrBusy), true)
	must(0, job.Renew(ctx, 0))
}
