package kubernetes

import (
	"context"
	"os"
	"testing"
	"time"

	"k8s.io/client-go/tools/leaderelection"

	"tidelock"
)

type term struct {
	ctx   context.Context
	token tidelock.Token
}

// A candidate runs client-go's own elector, again and again, against the cluster in TIDELOCK_CONFIG.
type candidate struct {
	client    *tidelock.Client
	terms     chan term
	leaders   chan string
	stepDowns chan struct{}
	quit      context.CancelFunc
}

func enter(t *testing.T, identity string, releaseOnCancel bool) *candidate {
	client, err := tidelock.Open(os.Getenv("TIDELOCK_CONFIG"))
	if err != nil {
		t.Fatal("run this with `make test-clients`, or set TIDELOCK_CONFIG: ", err)
	}
	ctx, quit := context.WithCancel(context.Background())
	c := &candidate{client, make(chan term, 100), make(chan string, 100), make(chan struct{}, 100), quit}
	lock, err := NewLock(client, "election/"+t.Name(), identity)
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
				Lock: lock, ReleaseOnCancel: releaseOnCancel,
				LeaseDuration: 3 * time.Second, RenewDeadline: 2 * time.Second, RetryPeriod: 100 * time.Millisecond,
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

func TestAnEmptyIdentityIsRefused(t *testing.T) {
	if _, err := NewLock(nil, "election", ""); err == nil {
		t.Fatal("every candidate without an identity would lead")
	}
}

// Only an elector that thinks that it leads must be kept from a new lease.
func TestACandidateThatHasSteppedDownTakesAFreeNameAtOnce(t *testing.T) {
	t.Parallel()
	client, err := tidelock.Open(os.Getenv("TIDELOCK_CONFIG"))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, wanted := context.Background(), record{HolderIdentity: "ada", LeaseDurationSeconds: 600}
	lock, _ := NewLock(client, "election/"+t.Name(), "ada")
	leads := func() bool {
		limit := time.Now().Add(time.Minute)
		for lock.Update(ctx, wanted) != nil && time.Now().Before(limit) {
			time.Sleep(10 * time.Millisecond)
		}
		return lock.lease != nil
	}
	loseTerm := func() {
		if err := lock.lease.Release(ctx); err != nil {
			t.Log(err) // The release goes on.
		}
	}
	if !leads() {
		t.Fatal("it never led")
	}
	elected, stepDown := context.WithCancel(ctx)
	lock.Guard(func(context.Context, tidelock.Token) {})(elected)
	loseTerm()
	stepDown()
	if !leads() {
		t.Fatal("it refused a free name")
	}

	loseTerm()
	if lock.Update(ctx, wanted) == nil || lock.Update(ctx, wanted) == nil {
		t.Fatal("the end of an earlier term let a new lease pass for a renewal")
	}
}
