package tidelock

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

var long = Options{TTL: 10 * time.Minute}

func awaitCounts(t *testing.T, c *Client, holders, waiters uint32) {
	t.Helper()
	eventually(t, func() bool {
		info := must(c.Get(ctx, t.Name()))
		return info.HolderCount == holders && info.WaiterCount == waiters
	})
}

func TestALeaseIsHeldUntilItIsReleased(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.TryAcquire(ctx, t.Name(), Options{TTL: time.Minute, Value: "ada"}))
	var busy *Error
	equal(t, errors.As(errOf(c.TryAcquire(ctx, t.Name(), long)), &busy), true)
	equal(t, busy.Busy.Holders[0].Value, "ada")
	equal(t, must(c.Validate(ctx, t.Name(), lease.Token())).Current, true)

	work := lease.Context()
	failsAs(t, work.Err(), nil)
	_ = lease.Release(work) // Even though that cancels the context that it was given.
	equal(t, []any{work.Err(), lease.Safe(), lease.Standing()}, []any{context.Canceled, false, GivenUp})
	awaitCounts(t, c, 0, 0)
}

func TestAReleaseWhoseContextHasEndedStillGetsItsAnswer(t *testing.T) {
	c := connect(t, patient(t))
	terminated, cancel := context.WithCancel(ctx)
	cancel()
	// On a starved machine, one answer may take longer than the second that Release waits.
	eventually(t, func() bool {
		err := must(c.Acquire(ctx, t.Name(), long)).Release(terminated)
		equal(t, errors.Is(err, context.Canceled), false)
		return err == nil
	})
}

func TestAClientsOwnFileNeedsOnlyAKeyAndOneProxy(t *testing.T) {
	cluster, file := patient(t), filepath.Join(t.TempDir(), "own.toml")
	text := fmt.Sprintf("client_key = %q\nproxies = [{ client_address = %q }]\n", cluster.KeyFile, cluster.Sequencers[0])
	must(0, os.WriteFile(file, []byte(text), 0o600))
	config := must(LoadConfig(file))
	config.RetryFor = cluster.RetryFor
	must(connect(t, config).Acquire(ctx, t.Name(), long))
}

func TestWaitersAreServedInOrderAndMayLeave(t *testing.T) {
	c := connect(t, patient(t))
	first := must(c.Acquire(ctx, t.Name(), long))
	impatient, cancel := context.WithCancel(ctx)
	var waiters []func() (*Lease, error)
	for i, ctx := range []context.Context{impatient, ctx, ctx} {
		ctx, other := ctx, connect(t, patient(t))
		waiters = append(waiters, later(func() (*Lease, error) { return other.Acquire(ctx, t.Name(), long) }))
		awaitCounts(t, c, 1, uint32(i+1))
	}
	cancel()
	failsAs(t, errOf(waiters[0]()), context.Canceled)
	awaitCounts(t, c, 1, 2)
	failsAs(t, first.Release(ctx), nil)
	failsAs(t, must(waiters[1]()).Release(ctx), nil)
	equal(t, must(waiters[2]()).Safe(), true)
}

func TestAGangIsHandedOverWhileAWatcherLooksOn(t *testing.T) {
	scheduler, runner := connect(t, patient(t)), connect(t, patient(t))
	watch := must(runner.Watch(ctx, "go/gang/"))
	gang := must(scheduler.TryAcquireAll(ctx, []string{"go/gang/a", "go/gang/b"}, long))
	failsAs(t, errOf(runner.TryAcquireAll(ctx, []string{"go/gang/c", "go/gang/b"}, long)), ErrBusy)
	ticket := must(ParseHandle(must(gang[1].Transfer(ctx)).Text()))
	lease := must(runner.Redeem(ctx, ticket, long))
	equal(t, !gang[1].Safe() && lease.Token() > gang[1].Token(), true)
	failsAs(t, errOf(runner.Redeem(ctx, ticket, long)), ErrGone)
	names, _, err := runner.List(ctx, "go/gang/", "go/gang/a")
	equal(t, must(names, err)[0].Holders[0].Token, lease.Token())

	var kinds []ChangeKind
	for len(kinds) < 4 {
		for _, change := range must(watch.Next(ctx)) {
			kinds = append(kinds, change.Kind)
		}
	}
	equal(t, kinds, []ChangeKind{Granted, Granted, Transferred, Granted})
}

func TestMoreCallsThanFitInFlightAllEnd(t *testing.T) {
	c := connect(t, patient(t))
	var calls []func() (*Lease, error)
	for i := 0; i < 3*maxInFlight; i++ {
		name := fmt.Sprint(t.Name(), i)
		calls = append(calls, later(func() (*Lease, error) { return c.TryAcquire(ctx, name, long) }))
	}
	for _, call := range calls {
		must(call())
	}
}

func TestGoroutinesOfOneClientTakeTurns(t *testing.T) {
	c := connect(t, patient(t))
	first := must(c.Acquire(ctx, t.Name(), long))
	second := later(func() (*Lease, error) { return c.Acquire(ctx, t.Name(), long) })
	time.Sleep(100 * time.Millisecond)
	failsAs(t, first.Release(ctx), nil)
	equal(t, must(second()).Token() > first.Token(), true)
}

func TestABadWaitDoesNotQueueBehindItsClientsOtherWaits(t *testing.T) {
	c := connect(t, patient(t))
	_, leave := c.rivals.enter(t.Name())
	defer leave()
	limited, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, bad := range []Options{{TTL: 10}, {TTL: -time.Second}, {TTL: 9000 * time.Hour},
		{Limit: Shared + 1}, {Value: string(make([]byte, 257))}} {
		failsAs(t, errOf(c.Acquire(limited, t.Name(), bad)), ErrInvalid)
	}
}

func TestAWaitWhoseGrantCameTooLateSaysSo(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	onlooker := connect(t, patient(t))
	watch := must(onlooker.Watch(ctx, t.Name()))
	network.loseAnswers.Store(true)
	impatient, cancel := context.WithCancel(ctx)
	acquired := later(func() (*Lease, error) {
		return c.Acquire(impatient, t.Name(), Options{TTL: 100 * time.Millisecond})
	})
	must(watch.Next(ctx))
	must(onlooker.Acquire(ctx, t.Name(), long))
	network.loseAnswers.Store(false)
	awaitCounts(t, onlooker, 1, 1)
	cancel()
	if err := errOf(acquired()); !errors.Is(err, ErrUnknown) { // As it is if a poll was out.
		failsAs(t, err, ErrTooLate)
	}
}

func TestARevokedLeaseIsInDoubtAndThenLost(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), Options{TTL: 2 * time.Second}))
	equal(t, must(c.Revoke(ctx, t.Name(), lease.Token())).Holders, 1)
	<-lease.Context().Done()
	eventually(t, func() bool { return lease.Standing() == Lost })
}

func TestALeaseRenewsItselfUntilItIsCutOff(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), Options{TTL: 2 * time.Second}))
	granted, work := lease.SafeUntil(), lease.Context()
	eventually(t, func() bool { return lease.SafeUntil() > granted })
	network.loseRequests.Store(true)
	must(connect(t, patient(t)).Acquire(ctx, t.Name(), long))
	equal(t, []any{work.Err(), lease.Standing()}, []any{context.Canceled, Lapsed})
	network.loseRequests.Store(false)
	eventually(t, func() bool { return lease.Standing() == Lost })
}

func TestALapsedLeaseThatIsRenewedHasANewContext(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.Acquire(ctx, t.Name(), Options{TTL: time.Minute, ManualRenewal: true}))
	before := lease.Context()
	lease.until.Store(int64(Now())) // As after a suspension, which no timer notices.
	failsAs(t, before.Err(), context.Canceled)
	failsAs(t, lease.Renew(ctx, 0), nil)
	equal(t, []any{before.Err(), lease.Context().Err()}, []any{context.Canceled, nil})
}

func TestValidityCountsFromTheFirstCopyAndOnlyOneTakesEffect(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	network.loseAnswers.Store(true)
	acquired := later(func() (*Lease, error) { return c.TryAcquire(ctx, t.Name(), long) })
	awaitCounts(t, connect(t, patient(t)), 1, 0)
	executed, copies := Now(), network.requests.Load()
	eventually(t, func() bool { return network.requests.Load() > copies+4 })
	network.loseAnswers.Store(false)
	equal(t, must(acquired()).SafeUntil() < validityEnd(executed, long.TTL), true)
}

func TestAWriteThatNeverArrivedIsResolvedAsNotExecuted(t *testing.T) {
	config := patient(t)
	config.RetryFor, config.ResolveFor = 100*time.Millisecond, time.Minute
	c, network := behindRelay(t, config)
	network.loseRequests.Store(true)
	time.AfterFunc(time.Second, func() { network.loseRequests.Store(false) })
	failsAs(t, errOf(c.TryAcquire(ctx, t.Name(), long)), ErrNotExecuted)
	awaitCounts(t, connect(t, patient(t)), 0, 0)
}

func TestWhatAnUnknownWriteWonIsGivenBack(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	onlooker := connect(t, patient(t))
	network.loseAnswers.Store(true)
	impatient, cancel := context.WithCancel(ctx)
	acquired := later(func() (*Lease, error) { return c.TryAcquire(impatient, t.Name(), long) })
	awaitCounts(t, onlooker, 1, 0)
	cancel()
	failsAs(t, errOf(acquired()), ErrUnknown)
	network.loseAnswers.Store(false)
	awaitCounts(t, onlooker, 0, 0)
}

func TestAnEvictedClientDoesNotRepeatItsWrite(t *testing.T) {
	c := connect(t, patient(t))
	failsAs(t, c.Release(ctx, Handle{}), ErrGone)
	c.session.sayGoodbye(ctx)
	failsAs(t, errOf(c.TryAcquire(ctx, t.Name(), long)), ErrUnknown)
	must(c.TryAcquire(ctx, t.Name(), long))
}

func TestWhatAnUnknownCallWonIsGivenBackThoughItsClientWasEvicted(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	observer := connect(t, patient(t))
	network.loseAnswers.Store(true)
	later(func() (*Lease, error) { return c.TryAcquire(ctx, t.Name(), forAnHour) })
	awaitCounts(t, observer, 1, 0)
	c.session.do(func() { // A real eviction would take minutes.
		call := c.session.window.outIn(stageSent)[0].call
		c.session.dispatcher.remove(call).onAnswer(failed{Reason: failedUnknownClient})
	})
	network.loseAnswers.Store(false)
	awaitCounts(t, observer, 0, 0)
}

func TestAnOutageCausesNoStorm(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	network.loseRequests.Store(true)
	for i := 0; i < 200; i++ {
		later(func() (NameInfo, error) { return c.Get(ctx, strings.Repeat("n", 255)) })
	}
	time.Sleep(time.Second)
	before, since := network.requests.Load(), time.Now()
	time.Sleep(time.Second)
	if rate := float64(network.requests.Load()-before) / time.Since(since).Seconds(); rate > 100 {
		t.Fatal(rate, "datagrams a second")
	}
}

func TestMistakesAreExplained(t *testing.T) {
	says := func(err error, words string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
	config := patient(t)
	c := connect(t, config)
	says(errOf(c.TryAcquire(ctx, "a b", long)), "without spaces")
	says(errOf(c.TryAcquire(ctx, "a", Options{TTL: time.Millisecond})), "from 100")
	failsAs(t, errOf(c.Get(ctx, strings.Repeat("n", 2000))), ErrInvalid)
	c.Close()
	says(errOf(c.TryAcquire(ctx, "a", long)), "nothing was done: the client is closed")

	config.KeyFile = filepath.Join(t.TempDir(), "key")
	failsAs(t, os.WriteFile(config.KeyFile, []byte(vectors("seal")["key_file"]), 0o600), nil)
	failsAs(t, errOf(connect(t, config).TryAcquire(ctx, "a", long)), ErrRejected)
	config.Proxies, config.Sequencers, config.RetryFor = []string{"127.0.0.1:7"}, []string{"127.0.0.1:9"}, 50*time.Millisecond
	says(errOf(connect(t, config).TryAcquire(ctx, "a", long)), "nothing was done: no answer in time from 127.0.0.1:7 or 127.0.0.1:9")
	failsAs(t, os.Chmod(config.KeyFile, 0o644), nil)
	says(errOf(New(config)), "chmod 600")
}

func TestAClientFollowsItsKeyFile(t *testing.T) {
	config := patient(t)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	tidelock := func(words ...string) { must(exec.Command(os.Getenv("TIDELOCK_PROGRAM"), words...).Output()) }
	tidelock("add-principal", "go", config.KeyFile, "--hold", t.Name())
	c := connect(t, config)
	lease := must(c.Acquire(ctx, t.Name(), long))
	failsAs(t, errOf(c.Acquire(ctx, "other", long)), ErrDenied)
	tidelock("rotate-principal", "go", config.KeyFile, "--grace", "0s")
	// It has nothing to renew for minutes, but it must write under the new key or be evicted.
	who := identityOf(c)
	eventually(t, func() bool { return locked(&c.session.mu, &who.last) > 2 })
	failsAs(t, lease.Renew(ctx, 0), nil)
}

func TestADetachedLeaseAnswersOnlyToItsHandle(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.TryAcquire(ctx, t.Name(), long))
	handle := lease.Detach()
	failsAs(t, lease.Release(ctx), ErrInvalid) // As a deferred call would.
	failsAs(t, errOf(lease.Transfer(ctx)), ErrInvalid)
	failsAs(t, c.Release(ctx, handle), nil)
}

func TestALeaseIsTransferredUnderItsOwnContext(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.TryAcquire(ctx, t.Name(), long))
	work, cancel := context.WithTimeout(lease.Context(), time.Minute)
	defer cancel()
	ticket, err := lease.Transfer(work)
	failsAs(t, err, nil)
	failsAs(t, work.Err(), context.Canceled)
	lease = must(c.Redeem(ctx, ticket, long))
	failsAs(t, lease.Release(lease.Context()), nil)
}

func TestAClientFollowsItsKeyFileAfterAChangeOfDirectory(t *testing.T) {
	config, folder, home := patient(t), t.TempDir(), must(os.Getwd())
	good, file := must(os.ReadFile(config.KeyFile)), filepath.Join(folder, "key")
	must(0, os.WriteFile(file, []byte(vectors("seal")["key_file"]), 0o600))
	must(0, os.Chdir(folder))
	config.KeyFile = "key"
	c := connect(t, config)
	must(0, os.Chdir(home))
	failsAs(t, errOf(c.Get(ctx, "a")), ErrRejected)
	must(0, os.WriteFile(file, good, 0o600))
	eventually(t, func() bool { return errOf(c.Get(ctx, "a")) == nil })
}

func TestAnEmptyFileNameIsExplained(t *testing.T) {
	config := patient(t)
	config.KeyFile = ""
	equal(t, fmt.Sprint(errOf(New(config))), "tidelock: the name of the key file is empty")
	equal(t, fmt.Sprint(errOf(Open(""))), "tidelock: the name of the configuration file is empty")
}

func TestCloseEndsAWatchBetweenItsReads(t *testing.T) {
	c := connect(t, patient(t))
	watch := must(c.Watch(ctx, t.Name()))
	impatient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	next := later(func() ([]Change, error) { return watch.Next(impatient) })
	c.Close()
	equal(t, fmt.Sprint(errOf(next())), "tidelock: nothing was done: the client is closed")
}

func TestAFileNameMayLeadOutOfASymbolicLink(t *testing.T) {
	config, folder, home := patient(t), t.TempDir(), must(os.Getwd())
	must(0, os.MkdirAll(folder+"/releases/7", 0o700))
	must(0, os.Symlink("releases/7", folder+"/current"))
	must(0, os.WriteFile(folder+"/releases/key", must(os.ReadFile(config.KeyFile)), 0o600))
	must(0, os.WriteFile(folder+"/releases/own.toml", []byte(`client_key = "key"`), 0o600))
	must(0, os.Chdir(folder))
	defer func() { must(0, os.Chdir(home)) }()
	for _, config.KeyFile = range []string{"current/../key", must(LoadConfig("current/../own.toml")).KeyFile} {
		failsAs(t, errOf(connect(t, config).Get(ctx, "a")), nil)
	}
}

func TestALeaseThatIsLeftToExpireKeepsNoMemory(t *testing.T) {
	const leases = 20_000
	objects := func() uint64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return memory.HeapObjects
	}
	c, before := connect(t, patient(t)), objects()
	for i := 0; i < leases; i++ {
		c.newLease(Handle{}, time.Second, Now().Add(time.Second), false).Context()
	}
	eventually(t, func() bool { return objects() < before+leases/2 })
}

func TestTheClustersMembersReplaceTheConfiguredNumber(t *testing.T) {
	config := patient(t)
	for _, config.Replicas = range []int{3, 4, 7} {
		failsAs(t, must(connect(t, config).TryAcquire(ctx, t.Name(), long)).Release(ctx), nil)
	}
	awaitCounts(t, connect(t, patient(t)), 0, 0)
}
