package kubernetes

import (
	"encoding/json"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func operate(t *testing.T, words ...string) []byte {
	t.Helper()
	said, err := exec.Command(os.Getenv("TIDELOCK_PROGRAM"), words...).Output()
	if err != nil {
		t.Fatal(words, err, string(said))
	}
	return said
}

// It is not parallel, since it stops the proxies. With no rival the lease would last for a minute
// beyond its deadline, which is longer than next waits.
func TestADeadLeaderIsReplacedWhileTheServiceIsInDoubt(t *testing.T) {
	operate(t, "wait-healthy")
	ada := enterFor(t, "ada", false, 6*time.Second)
	first := next(t, ada.terms)
	bob := enter(t, "bob", false)
	next(t, bob.leaders)

	var status struct{ Proxies []struct{ Pid int } }
	if err := json.Unmarshal(operate(t, "status", "--json"), &status); err != nil {
		t.Fatal(err)
	}
	defer operate(t, "wait-healthy")
	for _, proxy := range status.Proxies {
		if proxy.Pid > 0 {
			syscall.Kill(proxy.Pid, syscall.SIGSTOP)
			defer syscall.Kill(proxy.Pid, syscall.SIGCONT)
		}
	}
	ada.client.Close()
	expectSuccession(t, first, next(t, bob.terms))
}
