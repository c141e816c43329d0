"""A cluster for one trial: each server is a process, and the faults that can strike it."""
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib

import lab

AUDIT = lab.BINARY.with_name("tidelock-audit")
CUT_OFF = 4242  # A group of processes, whose datagrams the firewall can tell from the others'.
ZONES = {"a": [("replica", 0), ("replica", 1), ("controller", 0), ("sequencer", 0), ("proxy", 0)],
         "b": [("replica", 2), ("replica", 3), ("controller", 1), ("sequencer", 1), ("proxy", 1)],
         "c": [("replica", 4), ("proxy", 2)]}
REPLACE_AFTER = 6  # Seconds, for the spare in zone a.


def configuration(layout, max_ttl):
    """`together` is what `init` writes. In the others each sequencer has a machine and a controller of its own."""
    hosts = ["127.0.0.1"] * 2 if layout == "together" else ["127.0.0.8", "127.0.0.9"]
    controllers = [(hosts[0], [0, 1])] if layout == "together" else [(hosts[0], [0]), (hosts[1], [1])]
    zoned = layout in ("zones", "trusting")

    def zone(*server):
        return "".join(f'zone = "{name}"\n' for name, members in ZONES.items() if zoned and server in members)

    text = 'cluster_id = "trial"\ncluster_key = "cluster.key"\nclient_key = "client.key"\n'
    text += "trust_synced_disks = true\n" if layout == "trusting" else ""
    for index in range(5):
        host = f"replica-{index}.test" if layout == "named" else "127.0.0.1"
        text += f'[[replicas]]\naddress = "{host}:{7400 + index}"\ndata = "replica-{index}"\n' + zone("replica", index)
    for index, host in enumerate(hosts):
        text += f'[[sequencers]]\nclient_address = "{host}:{7500 + index}"\npeer_address = "{host}:{7600 + index}"\n'
        text += zone("sequencer", index)
    for index, (host, sequencers) in enumerate(controllers):
        text += f'[[controllers]]\naddress = "{host}:{7700 + index}"\nsequencers = {sequencers}\n'
    for index in range(0 if layout in ("together", "apart") else 3):
        text += f'[[proxies]]\nclient_address = "127.0.0.1:{8000 + index}"\npeer_address = "127.0.0.1:{8100 + index}"\n'
        text += zone("proxy", index)
    if zoned:
        text += f'[[spares]]\naddress = "127.0.0.1:7405"\ndata = "spare-0"\nzone = "a"\nreplace_after = "{REPLACE_AFTER}s"\n'
    text += f'[limits]\nmax_ttl = "{max_ttl}s"\n[tuning]\nfrontend_threads = 1\n'
    if layout == "slowed":  # As in ../audit/nemesis/steady.cc, so that a small machine can overload it.
        text += "max_unanswered_slots = 12\nfrontend_window = 1024\nmax_backlog = 65536\n"
    # So that each release restarts from the other's snapshots, and fetches them.
    return text + ("snapshot_after_bytes = 1000000\nlog_tail_bytes = 100000\n" if layout in ("previous", "released", "lifted", "trimmed") else "")


def replica_ports(*indexes):
    return {7400 + index for index in indexes}


def sequencer_ports(*indexes):
    return {base + index for index in indexes for base in (7500, 7600)}


def proxy_ports(*indexes):
    return {base + index for index in indexes for base in (8000, 8100)}


def firewall(rule):
    lab.shell(f"nft 'add rule inet lab input {rule}'")


def on_either_side(ports, action):
    for side in ("sport", "dport"):
        firewall(f"th {side} {{ {', '.join(map(str, ports))} }} {action}")


def lose(ports, percent):
    on_either_side(ports, f"numgen random mod 100 < {percent} drop")


def flap(ports, seconds, dice, down, up):
    """The kernel ends each moment of service, so its length does not depend on how busy this machine is."""
    lab.shell("nft 'add set inet lab up { type inet_proto; flags timeout; }'")
    firewall("meta l4proto @up accept")
    on_either_side(ports, "drop")
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(up + dice.uniform(*down))
        lab.shell(f"nft 'add element inet lab up {{ udp timeout {round(up * 1000)}ms }}'")


def cut_off_group():
    firewall(f"meta mark {CUT_OFF} drop")


class Servers(lab.Cluster):
    def __init__(self, layout, max_ttl, logs):
        self.layout, self.logs, self.processes, self.board = layout, logs, {}, lab.FOLDER / "board"
        self.own_configs, self.moves = {}, [0] * 5
        self.slow_disk(0, 0)  # This makes the board.
        if layout == "named":
            self.move([])
            lab.shell(f"mount --bind {lab.FOLDER}/hosts /etc/hosts")
        super().__init__(lambda _: configuration(layout, max_ttl))
        self.proxies = [server for server in self.servers if server[0] == "proxy"]
        self.controllers = [server for server in self.servers if server[0] == "controller"]
        self.open_to_clients()
        lab.shell("nft 'add chain inet lab weather { type filter hook input priority 1; }; "
                  "add rule inet lab weather meta l4proto udp numgen random mod 100 < 1 drop; "
                  "add chain inet lab output { type filter hook output priority 0; }; "
                  f"add rule inet lab output meta skgid {CUT_OFF} meta mark set {CUT_OFF}'")
        self.heal()

    def open_to_clients(self):
        self.must("set-principal", "default", "--admin", "", "--max-ttl", "24h")

    def cli(self, *words, **options):
        run = super().cli(*words, **options)
        with open(self.logs / "commands.log", "a") as log:
            print(time.strftime("%T"), *words, f"exited {run.returncode}\n{run.stdout[:3000]}{run.stderr}", file=log)
        return run

    def program_of(self, server):
        return self.program

    def start(self, servers):
        for role, index in servers:
            faults = [f"--faults={self.board}"] if role == "replica" else []
            env = self.env | {"TIDELOCK_CONFIG": str(own)} if (own := self.own_configs.get((role, index))) else self.env
            with open(self.logs / f"{role}-{index}.log", "a") as log:
                self.processes[role, index] = subprocess.Popen(
                    [self.program_of((role, index)), role, str(index), *faults],
                    env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_missing(self):
        self.start([server for server, process in self.processes.items() if process.poll() is not None])

    def pids(self):
        """Of the servers that run, by role and number. Controllers start the sequencers, so their ports name those."""
        found = re.findall(r":760(\d) .*?pid=(\d+),", lab.shell("ss -Huanp"))
        return ({server: process.pid for server, process in self.processes.items() if process.poll() is None}
                | {("sequencer", int(index)): int(pid) for index, pid in found})

    def send(self, servers, number):
        for server, pid in self.pids().items():
            if server in servers:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def kill(self, servers, number=signal.SIGKILL):
        self.send(servers, number)
        for server in set(servers) & set(self.processes):
            self.processes[server].wait()

    def cut_power(self):
        self.kill(self.servers)
        self.kill([("sequencer", 0), ("sequencer", 1)])
        lab.forget_memory()

    def heal(self):
        """A controller is on its sequencers' machine, so no fault of the network comes between them."""
        lab.heal()
        for index, controller in enumerate(tomllib.loads(self.config.read_text())["controllers"]):
            for own in controller["sequencers"]:
                firewall(f"th sport {7700 + index} th dport {7600 + own} accept")
                firewall(f"th dport {7700 + index} th sport {7600 + own} accept")

    def slow_disk(self, replica, seconds):
        """Each sync that begins from now on takes that much longer."""
        lab.shell(f"{AUDIT} slow-disk {self.board} {replica} {round(seconds * 1000)}")

    def swap_disk(self, replica, other=None):
        """Puts another disk, or an empty one, in a stopped replica's place. Gives the one that was there."""
        old = self.disks[replica].rename(lab.FOLDER / f"disk-{time.monotonic_ns()}")
        other.rename(self.disks[replica]) if other else self.disks[replica].mkdir(mode=0o700)
        return old

    def copy_disk(self, replica):
        return shutil.copytree(self.disks[replica], lab.FOLDER / f"disk-{time.monotonic_ns()}")

    def move(self, replicas):
        """In the layout `named`, gives these replicas' names new IP addresses. The file is never empty meanwhile."""
        for _, index in replicas:
            self.moves[index] += 1
        lines = [f"127.0.{10 + moves}.{1 + index} replica-{index}.test\n" for index, moves in enumerate(self.moves)]
        (hosts := lab.FOLDER / "hosts").touch()
        with hosts.open("r+") as file:
            file.write("127.0.0.1 localhost\n" + "".join(lines))

    def roles(self):
        """The leader, the followers, the sequencer that stamps, and the standby."""
        status = self.status()
        followers = [(status["leader"] + step) % 5 for step in range(1, 5)]
        return status["leader"], followers, status["sequencer"], 1 - status["sequencer"]

    def confirm(self, *command):
        """Asks what to add, as an operator would, and goes ahead."""
        def attempt():
            code = re.search(r"--confirm (\w+)", self.cli(*command, seconds=30).stderr)
            return code and self.cli(*command, "--confirm", code[1], seconds=40).returncode == 0
        return lab.within(60, attempt)

    def accept_loss(self, destroyed=()):
        """It also confirms the clients' key, and states the longest TTL."""
        return (self.confirm("accept-loss", *(f"--destroyed={role}-{index}" for role, index in destroyed))
                and lab.within(60, lambda: self.cli("confirm-principal", "default").returncode == 0)
                and lab.within(60, self.state_longest_ttl))
