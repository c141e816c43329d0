package tidelock

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestALeaseSaysWhyItFellIntoDoubt(t *testing.T) {
	c, other := connect(t, patient(t)), connect(t, patient(t))
	endsAs := func(want Trouble, options Options, end func(name string, lease *Lease)) {
		t.Helper()
		name := t.Name() + "/" + string(want)
		lease := must(c.Acquire(ctx, name, options))
		work := lease.Context()
		equal(t, lease.Trouble(), Trouble(""))
		end(name, lease)
		<-work.Done()
		equal(t, lease.Trouble(), want)
		_ = lease.Release(ctx)
		equal(t, lease.Trouble(), want)
	}
	endsAs(TroubleRevoked, long, func(name string, lease *Lease) {
		must(other.Revoke(ctx, name, 0))
		failsAs(t, lease.Renew(ctx, 0), ErrRevoked)
	})
	endsAs(TroublePreempted, long, func(name string, lease *Lease) {
		go func() { _, _ = other.Preempt(ctx, name, 0, Options{TTL: time.Second}) }()
		eventually(t, func() bool { return lease.Renew(ctx, 0) != nil })
	})
	endsAs(TroubleTakenOver, long, func(_ string, lease *Lease) {
		failsAs(t, other.Release(ctx, lease.handle), nil)
		failsAs(t, lease.Renew(ctx, 0), ErrGone)
	})
	endsAs(TroubleNotRenewed, Options{TTL: 3 * time.Second, ManualRenewal: true}, func(string, *Lease) {})
}

func TestALeaseWhoseRenewalsHaveNoAnswerIsCutOff(t *testing.T) {
	config := patient(t)
	config.Proxies, config.Sequencers = []string{"127.0.0.1:9"}, nil
	lease := connect(t, config).newLease(Handle{Token: 1}, 3*time.Second, Now().Add(3*time.Second), true)
	<-lease.Context().Done()
	equal(t, lease.Trouble(), TroubleCutOff)
}

func TestAHolderWhoseKeyWasRevokedIsDenied(t *testing.T) {
	config, principal := patient(t), fmt.Sprint("go-fired-", time.Now().UnixNano())
	config.KeyFile = t.TempDir() + "/key"
	operate(t, "add-principal", principal, config.KeyFile, "--hold", principal)
	lease := must(connect(t, config).Acquire(ctx, principal, Options{TTL: 6 * time.Second}))
	work := lease.Context()
	operate(t, "revoke-principal", principal)
	<-work.Done()
	equal(t, lease.Trouble(), TroubleDenied)
}

func TestAPausedHolderIsToldSo(t *testing.T) {
	c := connect(t, patient(t))
	if os.Getenv("TIDELOCK_CHILD") != "" {
		lease := must(c.Acquire(ctx, t.Name(), Options{TTL: 2 * time.Second}))
		work := lease.Context()
		must(0, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
		<-work.Done()
		fmt.Println(lease.Trouble())
		return
	}
	var output strings.Builder
	child := inAChild(t, "holder")
	child.Stdout = &output
	must(0, child.Start())
	must(syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil))
	lease := must(c.Acquire(ctx, t.Name(), long))
	must(0, child.Process.Signal(syscall.SIGCONT))
	must(0, child.Wait())
	equal(t, strings.Fields(output.String())[0], string(TroublePaused))
	failsAs(t, lease.Release(ctx), nil)
}
