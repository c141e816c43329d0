package tidelock

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
)

// Nobody answers ARP on this subnet, and the kernel asks for an hour. So a write that waits never ends.
const deadSubnet = `ip link add near type veth peer name far && ip address add 10.9.0.1/24 dev near &&
	ip link set near up && ip link set far up && echo 1200000 >/proc/sys/net/ipv4/neigh/near/retrans_time_ms`

func TestDatagramsForDeadMachinesBlockNoWrite(t *testing.T) {
	if os.Getenv("TIDELOCK_CHILD") == "" {
		if exec.Command("unshare", "--net", "sh", "-c", deadSubnet).Run() != nil {
			t.Skip("cannot make a network namespace")
		}
		child := exec.Command("unshare", "--net", "sh", "-c", deadSubnet+` && exec "$@"`, "sh",
			os.Args[0], "-test.timeout=1m", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "TIDELOCK_CHILD=writer")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	first := must(net.ListenUDP("udp", nil))
	c := &connection{sourcePort: sourcePort{socket: first}, closed: make(chan struct{})}
	for i := 0; i < 10_000; i++ {
		c.write(make([]byte, 1200), netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, 0, byte(2 + i%50)}), 7405))
	}
	equal(t, c.socket != first, true)
}
