package tidelock

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAGangIsGrantedToAGuest(t *testing.T) {
	config := patient(t)
	config.KeyFile = filepath.Join(t.TempDir(), "key")
	must(0, exec.Command(os.Getenv("TIDELOCK_PROGRAM"), "add-principal", "go-guest", config.KeyFile,
		"--hold", t.Name(), "--max-clients", "1", "--timeout", "60s").Run())
	lease := must(connect(t, config).TryAcquire(ctx, t.Name(), forAnHour))
	guest := connect(t, config).If(Condition{Name: t.Name(), Token: lease.Token()})
	must(guest.TryAcquireGang(ctx, lease.Detach(), []string{t.Name() + "/member"}))
}
