"""P5b. With `multicast`, the interfaces of one role's machines are deleted and made again, as `ifdown; ifup` does to a
bond, a VLAN or a tunnel. Service must go on. usage: multicast_interfaces.py replica|sequencer [same-index|wildcard]

With `wildcard` (D71, D81) the servers listen on 0.0.0.0, the group has the replicas' port, and another network has the default route."""
import sys

from lab import CONTROL, verdict, within
from machines import Machine, SpreadCluster


def add_uplink(machine: Machine) -> None:
    machine.shell("ip link add eth1 type veth peer name uplink && ip link set uplink up && ip link set eth1 up && "
                  "ip address add 192.168.0.2/24 dev eth1 && ip route add default via 192.168.0.1")


if "wildcard" in sys.argv:
    cluster = SpreadCluster('multicast = "239.1.1.1:7400"', prepare=add_uplink, serve_flags=["--listen", "0.0.0.0"])
else:
    cluster = SpreadCluster('multicast = "239.1.1.1:7399"')
for (role, _), machine in cluster.machines.items():
    if role == sys.argv[1] and not CONTROL:
        index = machine.unplug()
        machine.plug(index if "same-index" in sys.argv else None)

client = cluster.client()
if not within(30, lambda: client.get("printer")):
    verdict(False, "nothing was answered for 30 s")
healthy = cluster.cli("wait-healthy", seconds=30)
verdict(healthy.returncode == 0, f"wait-healthy exits with {healthy.returncode}")
