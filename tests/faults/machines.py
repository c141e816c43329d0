"""A cluster whose servers each have a machine: a network namespace on one Ethernet segment."""
import os
import subprocess
import tempfile
import urllib.error
import urllib.request
from pathlib import Path

from lab import FOLDER, Cluster, need, shell, within


class Machine:
    def __init__(self, number, ipv6=False):
        self.number, self.ipv6 = number, ipv6
        self.host = f"[fd00::{number}]" if ipv6 else f"10.0.0.{number}"
        self.pid = subprocess.Popen(["unshare", "--net", "sleep", "3600"]).pid
        network = f"/proc/{self.pid}/ns/net"
        need(within(20, lambda: os.readlink(network) != os.readlink("/proc/1/ns/net")), "no namespace")
        self.enter = ["nsenter", f"--net={network}"]
        self.shell("ip link set lo up")
        self.plug()

    def shell(self, command):
        return shell(f"{' '.join(self.enter)} sh -c '{command}'")

    def plug(self, index=None):
        """Makes its interface. The kernel chooses a new index, unless one is given."""
        wish = f"index {index}" if index else ""
        self.shell(f"ip link add eth0 {wish} address 02:00:00:00:00:{self.number:02x} "
                   f"type veth peer name port{self.number} netns 1")
        shell(f"ip link set port{self.number} master lan up")
        address = f"{self.host.strip('[]')}/64 nodad" if self.ipv6 else f"{self.host}/24"
        self.shell(f"ip address add {address} dev eth0 && ip link set eth0 up")

    def unplug(self):
        """Deletes its interface, and gives the index that it had."""
        index = self.shell("ip -o link show eth0").partition(":")[0]
        self.shell("ip link delete eth0")
        return index


class SpreadCluster(Cluster):
    """Five replicas and two sequencers, running and healthy. The script's own machine is 10.0.0.1, or fd00::1."""

    def __init__(self, settings="", ipv6=False, prepare=lambda machine: None, serve_flags=()):
        """`prepare` is called with each machine before its server starts, with `serve_flags`."""
        shell("ip link add lan address 02:00:00:00:00:01 type bridge mcast_snooping 0")
        shell("ip address add 10.0.0.1/24 dev lan && ip link set lan up")
        if ipv6:
            shell("ip address add fd00::1/64 dev lan nodad")
        make = (lambda number: Machine(number, ipv6)) if ipv6 else Machine
        self.machines = {("replica", index): make(10 + index) for index in range(5)}
        self.machines |= {("sequencer", index): make(20 + index) for index in range(2)}
        self.folder = Path(tempfile.mkdtemp(dir=FOLDER))
        self.config = self.folder / "tidelock.toml"
        self.env = {"PATH": os.environ["PATH"], "TIDELOCK_CONFIG": str(self.config)}
        text = f'cluster_id = "lab"\ncluster_key = "cluster.key"\nclient_key = "client.key"\n{settings}\n'
        for (role, index), machine in self.machines.items():
            if role == "replica":
                text += f'[[replicas]]\naddress = "{machine.host}:7400"\ndata = "replica-{index}"\n'
            else:
                text += (f'[[sequencers]]\nclient_address = "{machine.host}:7405"\n'
                         f'peer_address = "{machine.host}:7406"\n')
        self.config.write_text(text)
        for index in range(5):
            flags = ["--replica", index] if index else ["--first"]
            need(self.run_on(("replica", index), "init", *flags).wait() == 0, "init failed")
        for server, machine in self.machines.items():
            prepare(machine)
            self.run_on(server, *server, *serve_flags)
        self.must("wait-healthy")

    def run_on(self, server, *words):
        with open(self.folder / "{}-{}.log".format(*server), "a") as log:
            return subprocess.Popen([*self.machines[server].enter, self.program, *map(str, words)], env=self.env,
                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def monitor_says(path):
    """The HTTP status from the monitor on this machine, or None."""
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f"http://127.0.0.1:7480{path}", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None
