"""P5b. With `multicast`, the interfaces of one role's machines are deleted and made again, as `ifdown; ifup` does to a
bond, a VLAN or a tunnel. Service must go on. usage: multicast_interfaces.py replica|sequencer [same-index]"""
import sys

from lab import CONTROL, verdict, within
from machines import SpreadCluster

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
