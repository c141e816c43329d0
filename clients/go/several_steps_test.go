package tidelock

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestWaitsOutlastTheMomentBeforeARotatedKeyArrives(t *testing.T) {
	holder, config := connect(t, patient(t)), patient(t)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	tidelock := func(words ...string) { must(exec.Command(os.Getenv("TIDELOCK_PROGRAM"), words...).Output()) }
	tidelock("add-principal", "go-waiters", config.KeyFile, "--hold", t.Name())
	c, member := connect(t, config), t.Name()+"/member"
	held := must(holder.TryAcquireAll(ctx, []string{t.Name(), member}, forAnHour))
	job := must(c.Acquire(ctx, t.Name()+"/job", forAnHour))
	alone := later(func() (*Lease, error) { return c.Acquire(ctx, t.Name(), forAnHour) })
	gang := later(func() (Gang, error) { return job.AcquireGang(ctx, []string{member}) })
	for round := 0; round < 5; round++ {
		tidelock("rotate-principal", "go-waiters", config.KeyFile, "--grace", "0s")
		failsAs(t, must(c.Acquire(ctx, t.Name()+"/free", forAnHour)).Release(ctx), nil)
	}
	for _, lease := range held {
		failsAs(t, lease.Release(ctx), nil)
	}
	must(alone())
	must(gang())
}

func TestAWaitOutlastsOneRotationAfterAnother(t *testing.T) {
	holder, config := connect(t, patient(t)), patient(t)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	tidelock := func(words ...string) { must(exec.Command(os.Getenv("TIDELOCK_PROGRAM"), words...).Output()) }
	tidelock("add-principal", "go-rotations", config.KeyFile, "--hold", t.Name())
	c, held := connect(t, config), must(holder.Acquire(ctx, t.Name(), forAnHour))
	wait := later(func() (*Lease, error) { return c.Acquire(ctx, t.Name(), forAnHour) })
	awaitCounts(t, holder, 1, 1)
	for round := 0; round < 2; round++ {
		next := filepath.Join(t.TempDir(), "key")
		tidelock("rotate-principal", "go-rotations", next, "--grace", "0s")
		time.Sleep(500 * time.Millisecond) // So that a poll is denied.
		failsAs(t, os.Rename(next, config.KeyFile), nil)
		time.Sleep(keyRetryLasts)
	}
	failsAs(t, held.Release(ctx), nil)
	must(wait())
}

func TestAReleaseGivesARotatedKeyTimeToArrive(t *testing.T) {
	other, config := connect(t, patient(t)), patient(t)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	tidelock := func(words ...string) { must(exec.Command(os.Getenv("TIDELOCK_PROGRAM"), words...).Output()) }
	principal := fmt.Sprint("go-releasers-", time.Now().UnixNano())
	tidelock("add-principal", principal, config.KeyFile, "--hold", principal)
	c := connect(t, config)
	for round := 0; round < 5; round++ {
		lease := must(c.Acquire(ctx, principal, forAnHour))
		tidelock("rotate-principal", principal, config.KeyFile, "--grace", "0s")
		failsAs(t, lease.Release(ctx), nil)
		equal(t, must(other.Validate(ctx, principal, lease.Token())).Current, false)
	}
	lease := must(c.Acquire(ctx, principal, forAnHour))
	tidelock("rotate-principal", principal, config.KeyFile+".elsewhere", "--grace", "0s")
	failsAs(t, lease.Release(ctx), ErrDenied)
}

func TestASearchForWhatAnUnknownCallWonGivesARotatedKeyTimeToArrive(t *testing.T) {
	c := answeringByHand(t)
	c.session.do(func() { c.session.releaseBySecret(member{"a", 5}, 0) })
	c.answer(c.next(), failed{failedDenied, "this key was revoked"})
	c.answer(c.next(), NameInfo{Name: "a", Holders: []Holder{{Token: 7}}})
	equal(t, c.next().Operation, operation(release{Handle{7, 5}}))
}

func TestAReleaseThatAwaitsAKeyGoesOnAfterItsTimeoutAndEndsWithItsClient(t *testing.T) {
	c := answeringByHand(t)
	denial := failed{failedDenied, "this key was revoked"}
	first := later(func() (any, error) { return nil, c.Release(ctx, Handle{Token: 1}) })
	denied := c.next()
	c.session.do(func() {
		release := c.session.window.all()[0]
		c.session.dispatcher.remove(denied.id).onAnswer(denial)
		c.session.expire(release)
	})
	failsAs(t, errOf(first()), ErrUnknown)
	again := c.next()
	equal(t, []any{again.Operation, again.Number}, []any{denied.Operation, denied.Number + 1})
	c.answer(again, released{})

	second := later(func() (any, error) { return nil, c.Release(ctx, Handle{Token: 2}) })
	c.answer(c.next(), denial)
	c.Close()
	failsAs(t, errOf(second()), ErrUnknown)
}

func TestACancelledAdoptionProlongsItsTicket(t *testing.T) {
	old, c := connect(t, patient(t)), connect(t, patient(t))
	lease := must(old.Acquire(ctx, t.Name(), forAnHour))
	impatient, cancel := context.WithCancel(ctx)
	adoption := later(func() (*Lease, error) { return c.Adopt(impatient, lease.Handle(), Options{}) })
	holder := func() Holder { return must(old.Get(ctx, t.Name())).Holders[0] }
	eventually(t, func() bool { return holder().InTransfer && holder().Remaining < time.Hour-2*time.Second })
	left := holder().Remaining
	cancel()
	failsAs(t, errOf(adoption()), ErrUnknown)
	eventually(t, func() bool {
		before := left
		left = holder().Remaining
		return left > before
	})
}

func TestAPreemptorJoinsTheQueueAgainThoughItsVictimWasReplaced(t *testing.T) {
	runner, first, second := connect(t, patient(t)), connect(t, patient(t)), connect(t, patient(t))
	victim := must(runner.Acquire(ctx, t.Name(), forAnHour))
	sooner := later(func() (*Lease, error) { return first.Preempt(ctx, t.Name(), victim.Token(), forAnHour) })
	awaitCounts(t, runner, 1, 1)
	last := later(func() (*Lease, error) { return second.Preempt(ctx, t.Name(), victim.Token(), forAnHour) })
	awaitCounts(t, runner, 1, 2)
	failsAs(t, victim.Release(ctx), nil)
	won := must(sooner())
	endWaiterOf(t, second)
	awaitCounts(t, runner, 1, 1)
	failsAs(t, won.Renew(ctx, 0), nil)
	failsAs(t, won.Release(ctx), nil)
	must(last())
}

func TestASlowSyncLeavesWhatALaterOneNeeds(t *testing.T) {
	m := must(connect(t, patient(t)).Mirror(ctx, t.Name()))
	later := m.Revision() + 1<<40
	m.mu.Lock()
	m.needed = later
	m.mu.Unlock()
	must(m.Sync(ctx))
	equal(t, locked(&m.mu, &m.needed), later)
}
