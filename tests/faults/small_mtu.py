"""Everything works, with default settings for sizes, where the MTU is 1,280: crowds of calls, the largest calls and answers,
lists, a catch-up by snapshot, a backup and failovers. No IP fragment passes, and no packet is even too large.

usage: small_mtu.py ipv4|ipv6 known|silent|one-link
    known      every interface has that MTU
    silent     the interfaces have 1,500, and larger packets vanish
    one-link   likewise, but only at the clients, one sequencer and one replica
       small_mtu.py beside-0.4.0
    The MTU is 1,500, and some servers and the backup are of 0.4.0, which takes no message in pieces. The others go back
    and forth between the releases."""
import asyncio
import os
import re
import signal
import sys

from lab import BINARY, CONTROL, FOLDER, expect, last_line, need, shell, tidelock, verdict, within
from machines import SpreadCluster
from released import program_of

MIXED = "beside-0.4.0" in sys.argv
OLD = program_of("0.4.0") if MIXED else None
VALUE = b"v" * 256
# A busy machine must cause no failover of its own, and a replica that was away must need a snapshot.
SETTINGS = '[tuning]\nfailure_timeout = "200ms"\nsnapshot_after_bytes = 65536\nlog_tail_bytes = 0\n'


class Site(SpreadCluster):
    program = OLD or BINARY

    def restart(self, server, program, meanwhile=lambda: None):
        pid = self.pid(*server)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)  # Until then it has its ports.
        meanwhile()
        self.program = program
        self.run_on(server, *server)
        self.program = BINARY
        run = self.cli("wait-healthy", seconds=40)
        expect(run.returncode == 0, f"{server} did not come back: {last_line(run.stderr or run.stdout)}")


cluster = Site(SETTINGS, ipv6="ipv6" in sys.argv)
interfaces = [(" ".join(machine.enter), "eth0") for machine in cluster.machines.values()] + [("", "lan")]
narrow = "{ 10.0.0.1, 10.0.0.11, 10.0.0.21 }"
ends = [f"ip saddr {narrow}", f"ip daddr {narrow}"] if "one-link" in sys.argv else [""]
unfit = [] if MIXED or CONTROL else ["meta length > 1280", "ip frag-off & 0x3fff != 0", "exthdr frag exists"]
rules = "".join(f"{end} {packet} counter drop;" for end in ends for packet in unfit if not (end and "exthdr" in packet))
for enter, device in interfaces:
    shell(f"{enter} ip link set {device} gso_max_segs 1" + (" mtu 1280" if "known" in sys.argv and not CONTROL else ""))
for enter, _ in interfaces:
    shell(f"{enter} nft 'table inet path {{ chain in {{ type filter hook prerouting priority -450; {rules} }}; }}'")


async def use(prefix):
    async with tidelock.AsyncClient(cluster.config) as client:
        guard = await client.acquire(prefix.ljust(14, "g"), ttl=60, wait=20)
        names = [f"{prefix}/{number:04}" for number in range(600)]
        await asyncio.gather(*(client.acquire(name, ttl=600, value=VALUE[:number % 257], auto_renew=False)
                               for number, name in enumerate(names)))
        for number in range(20):  # Its stamp needs two datagrams.
            largest = [f"{prefix}-{number}-{member}".ljust(43, "n") for member in range(16)]
            await client.acquire_all(largest, ttl=600, value=VALUE, auto_renew=False, if_held=(prefix.ljust(14, "g"), guard.token))
        for read in (client.list, client.scan):
            found, after = [], ""
            while after is not None:
                page = await read(prefix + "/", after)
                found, after = found + [each.name for each in page.names], page.after
            expect(found == names, f"{read.__name__} gave {len(found)} of {len(names)} names")


def work(prefix):
    try:
        asyncio.run(use(prefix))
    except tidelock.Error as error:
        verdict(False, f"in the round {prefix!r}: {error}")


def catch_up(index, program):
    """A peer may still have the log, if it has lent a snapshot or its own are slow. Then the replica stays away again."""
    for turn in range(4):
        cluster.restart(("replica", index), program, lambda turn=turn: work(f"away-{index}-{turn}"))
        if within(3, lambda: cluster.status()["replicas"][index].get("counters", {}).get("snapshots_fetched")):
            return
    need(False, f"replica {index} fetched no snapshot")


def operate(*words, program=BINARY):
    run = cluster.cli(*words, program=program, seconds=40)
    expect(run.returncode == 0, f"{words[0]} exited {run.returncode}: {last_line(run.stderr or run.stdout)}")


work("first")
catch_up(1, BINARY)
if MIXED:
    operate("backup", FOLDER / "by-new")
    for server in [("sequencer", 0), ("replica", 0), ("replica", 2), ("replica", 3), ("replica", 4)]:
        cluster.restart(server, BINARY)
    catch_up(2, OLD)
    operate("backup", FOLDER / "by-old", program=OLD)
operate("backup", FOLDER / "backup")
for turn, order in enumerate(("handover", "failover", "failover")):
    operate(order)
    operate("wait-healthy")
    work(f"{order}-{turn}")
counts = "".join(shell(f"{enter} nft list table inet path") for enter, _ in interfaces)
dropped = sum(map(int, re.findall(r"packets (\d+)", counts)))
verdict(dropped == 0, f"all worked, and {dropped} packets were fragments or too large")
