"""B8, B15, M4, O8: `accept-loss` executes no write from the end of a remaining log, and holds whatever one mentions."""
import dataclasses
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from lab import BINARY, expect, heal, last_line, need, tidelock, verdict, within
from released import program_of
from separate_files import Machine, Site
from struck_site import accept_loss, confirm, cut_power, drop, offer

HELD = "held by accept-loss"


def fresh_name() -> str:
    return f"n{os.urandom(8).hex()}"


def times_logged(machine: Machine, text: str) -> int:
    return subprocess.run(["grep", "-roah", text, machine.data], capture_output=True).stdout.count(b"\n")


def cordon_unheard(site: Site, machine: Machine, first: Callable[[str], object] = lambda name: None,
                   meanwhile: Callable[[str], object] = lambda name: None) -> str:
    """Cordons a name while `machine` hears the sequencer, but no replica: so it logs that, and does not know it to be saved."""
    def attempt() -> str:
        name = fresh_name()
        first(name)
        site.desk.must("wait-healthy")
        drop(site.replicas, [machine])
        meanwhile(name)
        site.desk.must("cordon", name)
        if within(3, lambda: times_logged(machine, name)):
            return name
        heal()  # A failover has kept the writes from that disk.
        return ""
    return str(need(within(40, attempt), "that disk lacks the cordon"))


def follower() -> None:
    """The one disk that is left has logged confirmed writes, but never heard that they were saved."""
    site = Site(max_ttl="1s")
    desk, survivor = site.desk, site.replicas[2]
    site.restart([survivor])  # So it follows, and its disk knows of saved writes.

    def principals_for(name: str) -> list[str]:
        return [f"{fate}-{name[:9]}" for fate in ("revoked", "rotated", "narrowed")]

    def add(name: str) -> None:
        for principal in principals_for(name):
            desk.must("add-principal", principal, desk.folder / principal, "--read", "printer", "--read", "other")
        time.sleep(0.5)

    def restrict(name: str) -> None:
        revoked, rotated, narrowed = principals_for(name)
        desk.must("revoke-principal", revoked)
        desk.must("rotate-principal", rotated, desk.folder / f"new-{rotated}", "--grace", "0s")
        desk.must("set-principal", narrowed, "--drop", "printer")
    name = cordon_unheard(site, survivor, add, restrict)
    cut_power(site, [survivor])
    listed = accept_loss(desk)

    def works(key: str) -> bool:
        return desk.persist("get", "printer", "--key", desk.folder / key).returncode == 0
    principals = principals_for(name)
    for principal in principals:
        desk.cli("confirm-principal", principal)
    revived = [principal for principal in principals if works(principal)]
    if revived:
        verdict(False, f"these keys work again: {revived}")
    if "principals lose" in listed:  # Otherwise the disk had learned from the sequencer that the writes were saved.
        desk.must("set-principal", principals[1], "--read", "printer")
        if works(principals[1]):
            verdict(False, "the leaked key works with the new rights")
    desk.must("write-principal-key", principals[1], desk.folder / "reissued")
    shown = desk.must("get", name, "--json")
    verdict('"cordon' in shown and works("reissued"), f"{shown} {listed}")


def elsewhere(tries: int = 6) -> None:
    """Of the two disks that are left, one has logged a confirmed cordon, and the other knows of more saved writes."""
    site = Site(replicas=5, max_ttl="1s")
    desk = site.desk
    site.restart(site.replicas[3:])
    surer, longer = site.replicas[3:]

    def revive(_: str) -> None:
        if surer.process.poll() is not None:
            surer.start()

    def get_ahead(_: str) -> None:
        for earlier in range(3):  # The other disk must hear that one is saved, and then record that.
            desk.must("cordon", f"earlier-{earlier}")
            time.sleep(0.1)
        surer.stop()
    name = cordon_unheard(site, longer, revive, get_ahead)
    cut_power(site, [surer, longer])
    # A replica that serves reads learns from the sequencer what is saved, and so may be the source after all.
    if f"those that replica {longer.index} knows" in offer(desk) and tries > 1:
        for machine in site.servers():
            machine.stop()
        return elsewhere(tries - 1)
    accept_loss(desk)
    shown = desk.must("get", name, "--json")
    verdict('"cordon' in shown, shown)


def deposed_leader(lifts: bool, is_saved: bool = False) -> None:
    """The one replica that is left still runs. As a leader it executed a write that the others then barred.

    With `is_saved` it hears just the same. But the write waits in the others' sockets, so it is confirmed in their view.
    """
    site = Site(max_ttl="1s")
    desk, name = site.desk, fresh_name()
    site.retune('failure_timeout = "1s"')  # So the leader goes on for a while without its followers.
    desk.must("wait-healthy")
    desk.must("set-principal", "default", "--admin", "")
    client = tidelock.Client(dataclasses.replace(tidelock.Config.load(desk.config), retry_for=1, resolve_for=30))
    client.cordon(name if lifts else "warm-up")
    time.sleep(1)  # So the leader knows that this is saved.
    desk.must("wait-healthy")
    leader = site.replicas[json.loads(desk.must("status", "--json"))["leader"]]
    others = [machine for machine in site.replicas if machine is not leader]
    outcomes: list[object] = []

    def call() -> None:
        try:
            outcomes.append(client.uncordon(name) if lifts else client.cordon(name))
        except tidelock.Error as error:
            outcomes.append(error)

    # The write reaches the leader alone. The others are paused, so they elect nobody meanwhile.
    for machine in others:
        machine.process.send_signal(signal.SIGSTOP)
    if not is_saved:
        drop([leader, *site.sequencers], others)
    caller = threading.Thread(target=call)
    caller.start()
    time.sleep(1.5)  # By then the client only asks what became of its write.
    need(within(3, lambda: times_logged(leader, name) > lifts), f"the leader lacks the write; {outcomes}")
    for machine in site.sequencers:  # They forget the request.
        machine.stop()
    heal()
    drop([leader], others + site.sequencers)
    drop(others + site.sequencers, [leader])
    for machine in site.sequencers:
        machine.start()
    for machine in others:
        machine.process.send_signal(signal.SIGCONT)
    caller.join()
    if is_saved:
        need(not isinstance(outcomes[0], tidelock.Error), f"the call ended as {outcomes[0]!r}")
    elif lifts:
        need(isinstance(outcomes[0], tidelock.errors.NotExecutedError), f"the call ended as {outcomes[0]!r}")
    else:  # The cordon will take effect below, though a read shows that it was barred.
        need(isinstance(outcomes[0], tidelock.Error) and '"cordon' not in desk.must("get", name, "--json"), "the cordon was not barred")
        expect(isinstance(outcomes[0], tidelock.errors.UnknownError), f"a cordon that was sent ended as {outcomes[0]!r}")

    cut_power(site, [leader], sparing=leader)
    listed = accept_loss(desk)
    shown = desk.must("get", name, "--json")
    verdict(HELD in shown and name in listed, f"the name must have the operator's cordon, and be listed: {shown} {listed}")


def removed_proxy() -> None:
    """The power fails just after a removal, and the operator who recovers has a file from before it."""
    site = Site(proxies=2, max_ttl="1s")
    stale, old = Machine().copy_from(site.desk), site.proxies.pop()
    old.lose_power()
    site.desk.must("remove-proxy", 1)
    cut_power(site, site.replicas[1:])  # One of any two disks has what was confirmed.
    accept_loss(stale)
    old.start()
    exits = within(10, lambda: old.process.poll() is not None)
    verdict(exits and list(stale.members("proxy")) == [0], f"the removed proxy exits: {exits}")


def lowered_limit() -> None:
    """The power fails just after a change of a limit."""
    site = Site(max_ttl="1s")
    site.desk.must("set-limit", "max_leases", 5000)
    cut_power(site, site.replicas[1:])  # One of any two disks has what was confirmed.
    accept_loss(site.desk)
    limits = site.desk.must("limits", "--json")
    verdict('"max_leases":5000,' in limits, limits)


def failed_condition() -> None:
    """The tail has a cordon whose caller was told that its condition had failed."""
    site = Site(max_ttl="1s")
    desk = site.desk
    desk.must("set-principal", "default", "--admin", "")
    time.sleep(0.5)
    halt_at = max(int(slot) for slot in re.findall(r'"end":(\d+)', desk.must("status", "--json"))) + 1
    need(within(30, lambda: "condition_failed" in desk.cli("cordon", "machine/7", "--if-held", "boss:1", "--json").stdout),
         "the condition did not fail")
    time.sleep(0.5)
    site.retune(f"halt_at_slot = {halt_at}")
    accept_loss(desk)
    shown = desk.must("list", "--json")
    verdict(HELD not in shown, shown)


def long_and_on_disk() -> None:
    """`halt_at_slot` makes a tail of saved writes, which have left memory and need many datagrams."""
    site = Site(max_ttl="1s")
    desk = site.desk
    desk.must("set-principal", "default", "--admin", "")
    time.sleep(0.5)
    halt_at = max(int(slot) for slot in re.findall(r'"end":(\d+)', desk.must("status", "--json"))) + 1
    client, names = tidelock.Client(desk.config), [f"{index:0250}" for index in range(300)]
    for name in names:
        client.cordon(name)
    time.sleep(0.5)
    site.retune(f"halt_at_slot = {halt_at}\nresident_log_bytes = 0")
    listed = accept_loss(desk)
    shown = desk.must("list", "--json")
    missing = [name for name in names if name not in listed or name not in shown]
    verdict(not missing and shown.count(HELD) == len(names), f"{len(missing)} of {len(names)} cordons are missing")


def second_attempt() -> None:
    """The power fails again when only the source has entered the new history. The other disk with data lacks the cordon."""
    site = Site(max_ttl="1s")
    desk, name = site.desk, fresh_name()
    behind, source, emptied = site.replicas
    site.restart([behind])
    behind.stop()
    desk.must("cordon", name)
    time.sleep(1)  # So the source knows that it is saved.
    cut_power(site, [behind, source])
    drop([source], [behind, emptied])
    need(within(40, lambda: confirm(desk).returncode == 4), "the first attempt did not stop half way")
    cut_power(site, site.replicas)
    accept_loss(desk)
    shown = desk.must("get", name, "--json")
    verdict('"cordon' in shown, shown)


def earlier_release() -> None:
    """Neither a replica nor a command of an earlier release keeps all that the disks have. But such a replica can read the first snapshot."""
    def all_vote() -> bool:
        return desk.cli("status", "--json").stdout.count('"voting":true') == len(site.replicas)
    def restart(replica: Machine, program: Path) -> None:
        replica.stop(signal.SIGTERM)
        if program == old:
            replica.lose_disk()
        replica.program = program
        replica.start()
    def ignore_the_old_command() -> None:
        def refusals() -> int:
            return survivor.log.read_text().count("accept-loss refused")
        before, run = refusals(), confirm(old_desk)
        if run.returncode != 1 or not within(1, lambda: refusals() > before):
            verdict(False, f"the old command exited {run.returncode} {last_line(run.stderr)}")
    old = program_of(os.environ["RELEASE"])
    site = Site(max_ttl="1s", program=old)
    desk, survivor = site.desk, site.replicas[2]
    site.restart([survivor])
    survivor.program = old
    name = cordon_unheard(site, survivor)
    cut_power(site, [survivor])
    refused = True
    for replica in site.replicas:  # An empty disk cannot be told from a damaged one.
        advice = f"replica {replica.index} runs an earlier release"
        refused = within(30, lambda advice=advice: advice in desk.cli("accept-loss").stderr) and refused
        restart(replica, BINARY)
    old_desk = Machine(program=old).copy_from(desk)
    ignore_the_old_command()
    for replica in site.replicas[:2]:  # A majority would obey it.
        restart(replica, old)
    restart(survivor, BINARY)  # It logs each refusal once.
    ignore_the_old_command()
    for replica in site.replicas[:2]:
        restart(replica, BINARY)
    accept_loss(desk)
    for replica in site.replicas[:2]:  # They must fetch the first snapshot with that release.
        restart(replica, old)
        need(within(30, all_vote), f"replica {replica.index} did not catch up")
    survivor.stop(signal.SIGTERM)  # Only replicas of that release are left to answer.
    shown = desk.must("get", name, "--json")
    verdict(refused and '"cordon' in shown, f"refused beside each old replica: {refused}; {shown}")


def earlier_and_damaged(at_both_ends: bool = False) -> None:
    """A log of 0.5.0 that is damaged from its start ends at slot 0, as an empty one does. But it has writes beyond the damage.

    If its end is damaged too, the replica does not even say that it lacks anything.
    """
    site = Site(max_ttl="1s", program=program_of("0.5.0"))
    damaged, behind, lost = site.replicas
    site.restart([behind])
    behind.stop()
    site.desk.must("cordon", name := fresh_name() * 12)
    site.desk.must("cordon", "beyond")
    for machine in site.servers():
        machine.stop()
    for file in need([file for file in damaged.data.glob("journal-*") if name.encode() in file.read_bytes()], "no cordon"):
        with file.open("r+b") as opened:
            size = file.read_bytes().index(name.encode()) + 40 - 192
            opened.seek(192)
            opened.write(os.urandom(size))
            if at_both_ends:
                opened.seek(len(file.read_bytes().rstrip(b"\0")) - 30)
                opened.write(os.urandom(30))
    lost.lose_disk()
    for machine in site.servers():
        machine.start()
    verdict(bool(within(30, lambda: "replica 0 runs an earlier release" in site.desk.cli("accept-loss").stderr)),
            last_line(site.desk.cli("accept-loss").stderr))


{"follower": follower, "elsewhere": elsewhere, "removed-proxy": removed_proxy, "second-attempt": second_attempt,
 "refused-uncordon": lambda: deposed_leader(True), "unknown-cordon": lambda: deposed_leader(False),
 "resolved-cordon": lambda: deposed_leader(False, is_saved=True), "failed-condition": failed_condition,
 "lowered-limit": lowered_limit, "long-and-on-disk": long_and_on_disk, "earlier-release": earlier_release,
 "earlier-and-damaged": earlier_and_damaged, "earlier-and-damaged-twice": lambda: earlier_and_damaged(at_both_ends=True)}[sys.argv[1]]()
