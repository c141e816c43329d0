"""D76, B15: a spare is a voter that no file lists. `accept-loss` does not give up its disk unless it is told to.

A spare has replaced replica 2. Replicas 0 and 1 then lose their disks in a power cut, and the replaced machine comes back.
The spare is `late`, is `destroyed`, or runs `unaware` of what its data is. A second spare is idle, and need not be named.
"""
import sys

from lab import last_line, need, verdict, within
from separate_files import Site

site = Site(spares=2, max_ttl="10s")
desk, (voter, idle) = site.desk, site.spares
idle.stop()
site.replicas[2].stop()
need(voter.says("replacement finished"), "the spare did not step in")
desk.must("cordon", "broken-machine")
for machine in (*site.replicas, *site.sequencers, voter):
    machine.lose_power()
for machine in site.replicas[:2]:
    machine.lose_disk()
for machine in (*site.replicas, *site.sequencers, idle):
    machine.start()
if sys.argv[1] == "unaware":
    (voter.data / "joined").unlink()
    need(voter.start().says("holds data"), "the spare found its place")


def asks_for_the_voter_alone() -> bool:
    said = desk.cli("accept-loss").stderr
    if "--confirm" in said:
        verdict(False, "accept-loss offered to go on from the replaced machine's disk")
    return said.endswith("add: --destroyed spare-0\n")


if not within(30, asks_for_the_voter_alone):
    verdict(False, last_line(desk.cli("accept-loss").stderr))
if sys.argv[1] == "late":
    voter.start()
    site.accept_loss()
else:
    site.accept_loss("--destroyed", "spare-0")
desk.must("confirm-principal", "default")
desk.must("shorten-wait", "--longest-ttl", "10s")
kept = "cordon" in desk.must("get", "broken-machine")
verdict(kept == (sys.argv[1] == "late"), f"the cordon that only the spare's disk had was kept: {kept}")
