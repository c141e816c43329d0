package tidelock

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The backlog would take over a minute, and the gang and the hand-off must pass it.
func TestAGangAndAHandOffPassABacklog(t *testing.T) {
	config := patient(t)
	other := connect(t, config)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	must(0, exec.Command(os.Getenv("TIDELOCK_PROGRAM"), "add-principal", "go-backlog", config.KeyFile,
		"--hold", t.Name(), "--connection-rate", "200", "--timeout", "60s").Run())
	c, machine := connect(t, config), t.Name()+"/machine"
	job, passed := must(c.Acquire(ctx, t.Name()+"/job", long)), must(c.Acquire(ctx, t.Name()+"/passed", long))
	old := must(other.Acquire(ctx, machine, long))
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go job.AcquireGang(waiting, []string{machine})
	eventually(t, func() bool { return len(must(other.Waiters(ctx, machine, 0)).Waiters) == 1 })

	backlog := func() int { return c.session.window.ordinary.Len() + c.session.window.stale.Len() }
	eventually(t, func() bool { // A frontend takes a moment to learn of the rate.
		return inLoop(c, func() bool {
			for backlog() < 8000 {
				c.session.submit(newRead(get{Name: machine}))
			}
			return c.session.isOverRate()
		})
	})
	failsAs(t, old.Release(ctx), nil)
	eventually(t, func() bool { return len(must(other.Get(ctx, machine)).Holders) == 1 })
	failsAs(t, passed.HandOff(ctx), nil)
	equal(t, inLoop(c, backlog) > 0, true)
}
