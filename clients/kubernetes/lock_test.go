package kubernetes

import (
	"context"
	"os"
	"testing"
	"time"

	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"tidelock"
)

type term struct {
	ctx   context.Context
	token tidelock.Token
}

// A candidate runs client-go's own elector, again and again, against the cluster in TIDELOCK_CONFIG.
type candidate struct {
	client    *tidelock.Client
	lock      *Lock
	terms     chan term
	leaders   chan string
	stepDowns chan struct{}
	quit      context.CancelFunc
}

func enter(t *testing.T, identity string, releaseOnCancel bool) *candidate {
	return enterFor(t, identity, releaseOnCancel, 3*time.Second)
}

func enterFor(t *testing.T, identity string, releaseOnCancel bool, leaseDuration time.Duration) *candidate {
	client, err := tidelock.Open(os.Getenv("TIDELOCK_CONFIG"))
	if err != nil {
		t.Fatal("run this with `make test-clients`, or set TIDELOCK_CONFIG: ", err)
	}
	lock, err := NewLock(client, "election/"+t.Name(), identity)
	if err != nil {
		t.Fatal(err)
	}
	ctx, quit := context.WithCancel(context.Background())
	c := &candidate{client, lock, make(chan term, 100), make(chan string, 100), make(chan struct{}, 100), quit}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
				Lock: lock, ReleaseOnCancel: releaseOnCancel,
				LeaseDuration: leaseDuration, RenewDeadline: 2 * time.Second, RetryPeriod: 100 * time.Millisecond,
				Callbacks: leaderelection.LeaderCallbacks{
					OnStartedLeading: lock.Guard(func(ctx context.Context, token tidelock.Token) { c.terms <- term{ctx, token} }),
					OnStoppedLeading: func() { c.stepDowns <- struct{}{} },
					OnNewLeader:      func(identity string) { c.leaders <- identity },
				},
			})
		}
	}()
	t.Cleanup(func() { quit(); <-done; client.Close() })
	return c
}

func next[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(time.Minute):
		t.Fatal("it never happened")
	}
	return value
}

func expectSuccession(t *testing.T, earlier, later term) {
	t.Helper()
	if earlier.ctx.Err() == nil || later.token <= earlier.token {
		t.Fatalf("token %d leads after %d, whose context says %v", later.token, earlier.token, earlier.ctx.Err())
	}
}

func TestALeaderLeadsUntilItQuits(t *testing.T) {
	t.Parallel()
	for name, releaseOnCancel := range map[string]bool{"released": true, "expired": false} {
		releaseOnCancel := releaseOnCancel
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ada := enter(t, "ada", releaseOnCancel)
			first := next(t, ada.terms)
			watch, err := ada.client.Watch(first.ctx, "election/"+t.Name())
			if err != nil {
				t.Fatal(err)
			}
			bob := enter(t, "bob", releaseOnCancel)
			if leader := next(t, bob.leaders); leader != "ada" {
				t.Fatal("bob follows ", leader)
			}
			time.Sleep(4 * time.Second)
			if first.ctx.Err() != nil || len(bob.terms) > 0 {
				t.Fatal("ada's term did not outlast one LeaseDuration")
			}

			ada.quit()
			expectSuccession(t, first, next(t, bob.terms))
			changes, err := watch.Next(context.Background())
			if err != nil || (changes[0].Kind == tidelock.Released) != releaseOnCancel {
				t.Fatal(changes, err)
			}
		})
	}
}

func TestALeaderThatIsCutOffStopsBeforeAnotherStarts(t *testing.T) {
	t.Parallel()
	ada := enter(t, "ada", false)
	first := next(t, ada.terms)
	bob := enter(t, "bob", false)
	ada.client.Close()
	expectSuccession(t, first, next(t, bob.terms))
	next(t, ada.stepDowns)
}

func TestARevokedLeaderStepsDownBeforeItLeadsAgain(t *testing.T) {
	t.Parallel()
	ada := enter(t, "ada", false)
	first := next(t, ada.terms)
	if _, err := ada.client.Revoke(context.Background(), "election/"+t.Name(), 0); err != nil {
		t.Fatal(err)
	}
	expectSuccession(t, first, next(t, ada.terms))
	if len(ada.stepDowns) != 1 {
		t.Fatal("the elector did not notice that its term had ended")
	}
}

func TestTwinsWithOneIdentityDoNotBothLead(t *testing.T) {
	t.Parallel()
	ada := enter(t, "ada", true)
	first := next(t, ada.terms)
	twin := enter(t, "ada", true)
	next(t, twin.leaders)
	time.Sleep(300 * time.Millisecond)
	if len(twin.terms) > 0 {
		t.Fatal("both lead")
	}
	ada.quit()
	expectSuccession(t, first, next(t, twin.terms))
}

func TestOnlyOneTwinSaysThatItLeads(t *testing.T) {
	t.Parallel()
	ada := enterFor(t, "ada", false, 10*time.Minute)
	next(t, ada.terms)
	lock, err := NewLock(ada.client, "election/"+t.Name(), "ada")
	check(t, err)
	leaders := make(chan string, 100)
	twin := startElector(t, lock, leaderelection.LeaderCallbacks{
		OnStartedLeading: func(context.Context) {},
		OnStoppedLeading: func() {},
		OnNewLeader:      func(identity string) { leaders <- identity },
	})
	if leader := next(t, leaders); twin.IsLeader() || leader == "ada" {
		t.Fatalf("the twin takes %q for itself", leader)
	}
}

// startElector runs one campaign, with ReleaseOnCancel. The LeaseDuration outlasts any test.
func startElector(t *testing.T, lock resourcelock.Interface, callbacks leaderelection.LeaderCallbacks) *leaderelection.LeaderElector {
	elector, err := leaderelection.NewLeaderElector(leaderelection.LeaderElectionConfig{
		Lock: lock, ReleaseOnCancel: true, Callbacks: callbacks,
		LeaseDuration: 10 * time.Minute, RenewDeadline: 2 * time.Second, RetryPeriod: 100 * time.Millisecond,
	})
	check(t, err)
	ctx, quit := context.WithCancel(context.Background())
	t.Cleanup(quit)
	go elector.Run(ctx)
	return elector
}

func TestAnEmptyIdentityIsRefused(t *testing.T) {
	if _, err := NewLock(nil, "election", ""); err == nil {
		t.Fatal("every candidate without an identity would lead")
	}
}

// loseFirstTerm plays an elector whose lease is lost, and whose context for Guard then ends.
// It returns the elector's next call. The LeaseDuration outlasts any test.
func loseFirstTerm(t *testing.T) (update func() error) {
	client, err := tidelock.Open(os.Getenv("TIDELOCK_CONFIG"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	lock, _ := NewLock(client, "election/"+t.Name(), "ada")
	ctx, wanted := context.Background(), record{HolderIdentity: "ada", LeaseDurationSeconds: 600}
	update = func() error { return lock.Update(ctx, wanted) }
	if !succeedsWithin(time.Minute, update) {
		t.Fatal("it never led")
	}
	given, cancel := context.WithCancel(ctx)
	defer cancel()
	lock.Guard(func(context.Context, tidelock.Token) {})(given)
	if err := lock.lease.Release(ctx); err != nil {
		t.Log(err) // The release goes on.
	}
	return update
}

func succeedsWithin(timeout time.Duration, attempt func() error) bool {
	for limit := time.Now().Add(timeout); attempt() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			return false
		}
	}
	return true
}

// OnStartedLeading may give Guard a context of its own, which ends while the elector still renews.
func TestANewLeaseDoesNotPassForARenewalThoughGuardsContextHasEnded(t *testing.T) {
	t.Parallel()
	if succeedsWithin(time.Second, loseFirstTerm(t)) {
		t.Fatal("the elector holds the name again, and will never call OnStartedLeading")
	}
}

func TestACandidateThatHasSteppedDownTakesAFreeNameAtOnce(t *testing.T) {
	t.Parallel()
	ada := enterFor(t, "ada", false, 10*time.Minute)
	next(t, ada.terms)
	ada.lock.mu.Lock()
	lease := ada.lock.lease
	ada.lock.mu.Unlock()
	if err := lease.Release(context.Background()); err != nil {
		t.Log(err) // The release goes on.
	}
	next(t, ada.stepDowns)
	next(t, ada.terms)
}
