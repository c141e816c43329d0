package etcd

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// Only in a network that ./run has made for these tests.
var hasFirewall = sync.OnceValue(func() bool {
	outer := os.Getenv("OUTER_NETWORK")
	return outer != "" && outer != must(os.Readlink("/proc/self/ns/net")) && os.Getuid() == 0 &&
		nft("add table inet fronts; add set inet fronts ports { type inet_service; flags dynamic; };"+
			"add chain inet fronts output { type filter hook output priority 0; };"+
			"add chain inet fronts input { type filter hook input priority 0; }") == nil
})

func nft(commands string) error {
	if output, err := exec.Command("nft", commands).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func needsFirewall(t *testing.T) {
	if !hasFirewall() {
		t.Skip("it needs root, namespaces and nft")
	}
}

var lastGroup atomic.Uint32

// The firewall knows a front's sockets by its group id.
func inOwnGroup(command *exec.Cmd) *exec.Cmd {
	if hasFirewall() {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: 40_000 + lastGroup.Add(1)}}
	}
	return command
}

// Each of these faults returns its end, which also comes with the end of the test. One lasts at a time.
func undoneBy(t *testing.T, undo func()) func() {
	once := sync.OnceFunc(undo)
	t.Cleanup(once)
	return once
}

func (f *front) pause(t *testing.T) (resume func()) {
	pause(t, f.Process.Pid)
	return undoneBy(t, func() { signal(f.Process.Pid, syscall.SIGCONT) })
}

// The firewall notes each port from which the front sends from now on.
func (f *front) dropDatagrams(t *testing.T, sides ...string) (heal func()) {
	rules := fmt.Sprintf("add rule inet fronts output meta skgid %d add @ports { udp sport }", f.SysProcAttr.Credential.Gid)
	for _, side := range sides {
		rules += fmt.Sprintf("; add rule inet fronts input udp %s @ports drop", side)
	}
	check(nft(rules))
	return undoneBy(t, func() { check(nft("flush table inet fronts; flush set inet fronts ports")) })
}

// From the cluster, and not from its clients. With no firewall it is paused instead.
func (f *front) cutOff(t *testing.T) (heal func()) {
	if !hasFirewall() {
		return f.pause(t)
	}
	return f.dropDatagrams(t, "sport", "dport")
}

// The cluster hears it, and it hears no answer.
func (f *front) deafen(t *testing.T) (heal func()) {
	return f.dropDatagrams(t, "dport")
}

// So that the next request is likely to meet the fault. Its answer must be right either way.
func soon(end func()) { time.AfterFunc(50*time.Millisecond, end) }
