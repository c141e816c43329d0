package tidelock

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var forAnHour = Options{TTL: time.Hour}

// hastyBehindRelay gives a client that soon gives up on a call, and a lease that is detached.
func hastyBehindRelay(t *testing.T, other *Client) (*Client, *relay, Handle) {
	config := patient(t)
	config.RetryFor, config.ResolveFor = 200*time.Millisecond, 200*time.Millisecond
	c, network := behindRelay(t, config)
	return c, network, must(other.TryAcquire(ctx, t.Name(), forAnHour)).Detach()
}

func TestAReleaseThatMeetsAnOutageLandsWhenServiceIsBack(t *testing.T) {
	other := connect(t, patient(t))
	c, network, handle := hastyBehindRelay(t, other)
	network.loseRequests.Store(true)
	failsAs(t, c.Release(ctx, handle), ErrUnknown)
	network.loseRequests.Store(false)
	eventually(t, func() bool { return must(other.Get(ctx, t.Name())).HolderCount == 0 })
}

func TestAWaitThatBeginsInAnOutageOutlastsIt(t *testing.T) {
	other := connect(t, patient(t))
	c, network, handle := hastyBehindRelay(t, other)
	network.loseRequests.Store(true)
	acquired := later(func() (*Lease, error) { return c.Acquire(ctx, t.Name(), forAnHour) })
	failsAs(t, other.Release(ctx, handle), nil)
	time.Sleep(time.Second) // One Acquire ends as unknown, and those behind it as not executed.
	network.loseRequests.Store(false)
	equal(t, must(acquired()).Safe(), true)
}

func TestAReleaseOutlivesItsIdentity(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.TryAcquire(ctx, t.Name(), forAnHour))
	c.session.sayGoodbye(ctx)
	failsAs(t, lease.Release(ctx), ErrUnknown)
	eventually(t, func() bool { return must(c.Get(ctx, t.Name())).HolderCount == 0 })
}

func TestARenewalIsRefusedWhileATransferMayYetTakeEffect(t *testing.T) {
	c, network, handle := hastyBehindRelay(t, connect(t, patient(t)))
	network.loseRequests.Store(true)
	failsAs(t, errOf(c.Transfer(ctx, handle)), ErrUnknown)
	err := errOf(c.Renew(ctx, handle, 0))
	if failsAs(t, err, ErrNotExecuted); !strings.Contains(err.Error(), "transfer") {
		t.Fatal(err)
	}
	network.loseRequests.Store(false)
	eventually(t, func() bool { return errOf(c.Renew(ctx, handle, 0)) == nil })
}

func TestAClientKeepsItsIdentityWhileItHoldsALease(t *testing.T) {
	c, pool := connect(t, patient(t)), Options{TTL: time.Hour, Limit: 2}
	must(c.TryAcquire(ctx, t.Name(), pool))
	mu := &c.session.mu
	mu.Lock()
	who := c.session.identity
	who.IdleLimit = time.Nanosecond
	mu.Unlock()
	failsAs(t, errOf(c.TryAcquire(ctx, t.Name(), pool)), ErrBusy)

	writes := locked(mu, &who.last)
	eventually(t, func() bool { return locked(mu, &who.last) > writes })
}

func TestAHandleWorksThoughItsPrincipalIsAtItsQuotaOfClients(t *testing.T) {
	config := patient(t)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	must(0, exec.Command(os.Getenv("TIDELOCK_PROGRAM"), "add-principal", "go-quota", config.KeyFile,
		"--hold", t.Name(), "--max-clients", "1", "--timeout", "60s").Run())
	handle := must(connect(t, config).TryAcquire(ctx, t.Name(), forAnHour)).Detach()
	failsAs(t, errOf(connect(t, config).TryAcquire(ctx, t.Name(), forAnHour)), ErrFull)
	must(connect(t, config).If(Condition{Name: t.Name(), Token: handle.Token}).TryAcquireGang(ctx, handle, []string{t.Name() + "/member"}))
	must(connect(t, config).Renew(ctx, handle, 0))
	ticket := must(connect(t, config).Transfer(ctx, handle))
	handle = must(connect(t, config).Redeem(ctx, ticket, forAnHour)).Detach()
	failsAs(t, connect(t, config).Release(ctx, handle), nil)
}

func TestAKeyFileThatHangsStopsNoCall(t *testing.T) {
	config := patient(t)
	key := must(os.ReadFile(config.KeyFile))
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	must(0, os.WriteFile(config.KeyFile, key, 0o600))
	c := connect(t, config)
	must(0, unix.Mkfifo(config.KeyFile+".new", 0o600))
	must(0, os.Rename(config.KeyFile+".new", config.KeyFile))

	// Opening a FIFO waits for its reader, which then hangs until the FIFO is closed.
	defer must(os.OpenFile(config.KeyFile, os.O_WRONLY, 0)).Close()
	must(c.TryAcquire(ctx, t.Name(), forAnHour))
}

func TestALateGrantForATicketIsKeptEvenWithManualRenewal(t *testing.T) {
	c, network := behindRelay(t, patient(t))
	ticket := must(must(c.TryAcquire(ctx, t.Name(), forAnHour)).Transfer(ctx))
	network.loseRequests.Store(true)
	sent := network.requests.Load()
	redeemed := later(func() (*Lease, error) {
		return c.Redeem(ctx, ticket, Options{TTL: 3 * time.Second, ManualRenewal: true})
	})
	eventually(t, func() bool { return network.requests.Load() > sent })
	time.Sleep(3100 * time.Millisecond)
	network.loseRequests.Store(false)
	failsAs(t, errOf(redeemed()), nil)
}

func TestALeaseIsInDoubtOnceItsClientIsClosed(t *testing.T) {
	c := connect(t, patient(t))
	lease := must(c.TryAcquire(ctx, t.Name(), forAnHour))
	c.Close()
	equal(t, []any{lease.Standing(), lease.Safe()}, []any{InDoubt, true})
}
