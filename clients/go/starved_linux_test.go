package tidelock

import (
	"context"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// starve leaves this process unable to get any more of the resource.
func starve(resource string) {
	const nobody = 65534
	limit := map[string]int{"threads": unix.RLIMIT_NPROC, "descriptors": syscall.RLIMIT_NOFILE, "memory": syscall.RLIMIT_AS}
	if resource == "threads" && os.Getuid() == 0 { // That limit does not bind root.
		must(0, syscall.Setuid(nobody))
	}
	must(0, syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}))
	must(0, syscall.Setrlimit(limit[resource], &syscall.Rlimit{}))
}

// Go's runtime, or its race detector, ends a process that needs a thread or memory and gets none.
var deathByStarvation = regexp.MustCompile(`pthread_create failed|create new OS thread|out of memory|allocate|ThreadSanitizer`)

func TestAStarvedHolderHearsOfItsDoubtOrDies(t *testing.T) {
	if role := os.Getenv("TIDELOCK_CHILD"); role != "" {
		how, resource, _ := strings.Cut(role, "/")
		options := Options{TTL: fencedTTL, ManualRenewal: true}
		lease := must(connect(t, patient(t)).Acquire(ctx, "go/starved/"+role, options))
		work, cancel := context.WithCancel(lease.Context())
		defer cancel()
		if how == "fence" {
			must(0, lease.Fence())
			work = context.Background()
		}
		starve(resource)
		select {
		case <-work.Done():
			syscall.Exit(0)
		case <-time.After(time.Minute):
			syscall.Exit(9)
		}
	}
	fates := map[string]func() (string, error){}
	for how, want := range map[string]string{"context": "exit status 0", "fence": "signal: killed"} {
		for _, resource := range []string{"threads", "descriptors", "memory"} {
			want, mayDie, child := want, resource != "descriptors", inAChild(t, how+"/"+resource)
			child.Stderr = nil
			fates[how+"/"+resource] = later(func() (string, error) {
				output, _ := child.CombinedOutput()
				fate := child.ProcessState.String()
				if fate == want || (mayDie && fate != "exit status 9" && deathByStarvation.Match(output)) {
					return "stopped", nil
				}
				return fate + "\n" + string(output), nil
			})
		}
	}
	for role, fate := range fates {
		equal(t, role+": "+must(fate()), role+": stopped")
	}
}
