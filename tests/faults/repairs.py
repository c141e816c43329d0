"""B15, D50, O8, U7: damaged disks together with a lift, an accepted loss and a rotation of the cluster key."""
import contextlib
import json
import os
import signal
import sys
import threading
import time
from pathlib import Path

from lab import BINARY, ROOT, expect, finish, heal, need, shell, tidelock, verdict, within
from separate_files import Machine, Site


def program_of(release: str) -> Path:
    program = ROOT / ("build-released" if release == "0.2.0" else f"build-released-{release}") / "build/tidelock"
    if not program.exists():
        finish(77, f"skipped: run tests/released/build --release {release} tidelock")
    return program


def places_of(machine: Machine, text: str) -> list[tuple[Path, int]]:
    return [(file, at) for file in machine.data.glob("journal-*") if (at := file.read_bytes().find(text.encode())) >= 0]


def damage(machine: Machine, text: str) -> None:
    """Changes one byte of the entry that has this text, in each file that has it."""
    for file, at in need(places_of(machine, text), f"the journal lacks {text}"):
        with file.open("r+b") as journal:
            journal.seek(at)
            journal.write(b"#")


def write_to(machine: Machine, desk: Machine, name: str) -> tuple[Path, int]:
    desk.must("acquire", name, "--ttl", "1s")
    return need(within(20, lambda: places_of(machine, name)), f"the disk lacks {name}")[0]


def acquire_some(site: Site, count: int) -> dict[str, int]:
    """Each lease is in a frame of its own, and other frames follow the last."""
    tokens = {}
    for name in (f"entry-number-{index}" for index in range(count + 1)):
        tokens[name] = json.loads(site.desk.must("acquire", name, "--ttl", "10m", "--json"))["token"]
        need(within(20, lambda name=name: all(places_of(each, name) for each in site.replicas)), "a disk lacks the lease")
    return tokens


def cut_power(site: Site) -> None:
    for machine in site.servers():
        machine.process.kill()
    for machine in site.servers():
        machine.lose_power()


def start(machines: list[Machine]) -> None:
    for machine in machines:
        machine.program = BINARY
        machine.start()


def judge_leases(site: Site, tokens: dict[str, int], seconds: float = 40) -> None:
    site.desk.program = BINARY
    if site.desk.cli("wait-healthy", seconds=seconds).returncode != 0:
        verdict(False, f"the cluster did not come back: {site.desk.cli('status').stdout}")
    lost = [name for name, token in tokens.items() if site.desk.persist("validate", name, token).returncode != 0]
    verdict(not lost, f"of {len(tokens)} leases, these are lost: {lost}")


def lift() -> None:
    """The disks of RELEASE are found damaged at their first start on this release: DAMAGED of the five, and EMPTY more are empty."""
    old = program_of(os.environ["RELEASE"])
    site = Site(replicas=5, program=old, desk_program=old)
    tokens = acquire_some(site, 5)
    cut_power(site)
    for machine in site.replicas[:int(os.environ.get("DAMAGED", 5))]:
        damage(machine, f"entry-number-{machine.index}")
    for machine in site.replicas[5 - int(os.environ.get("EMPTY", 0)):]:
        machine.lose_disk()
    start(site.servers())
    judge_leases(site, tokens)


def loss(beside_an_older_disk: bool) -> None:
    """A disk that is left has a bad byte. After it come a cordon, a revocation and a long lease, all confirmed long ago."""
    site = Site()
    desk, (hurt, older, emptied) = site.desk, site.replicas
    desk.must("add-principal", "leaked", desk.folder / "leaked", "--read", "printer")
    time.sleep(0.5)  # So the disks know that it is saved.

    def write(name: str, *machines: Machine) -> None:
        desk.must("acquire", name, "--ttl", "1s")
        need(within(20, lambda: all(places_of(each, name) for each in machines)), f"a disk lacks {name}")

    write("early-entry", hurt, older)
    time.sleep(0.5)
    write("later-entry", hurt, older)
    older.stop(signal.SIGTERM)
    write("missed-entry", hurt)
    desk.must("cordon", "bad-machine")
    desk.must("revoke-principal", "leaked")
    desk.must("acquire", "long", "--ttl", "9m")
    write("last-entry", hurt)
    cut_power(site)
    damage(hurt, "early-entry")
    damage(hurt, "missed-entry")  # No other disk has this one, so the repair cannot end.
    for machine in [emptied] if beside_an_older_disk else [emptied, older]:
        machine.lose_disk()
    start(site.servers())
    need(hurt.says("repairing the disk"), "no repair began")
    site.accept_loss()
    desk.must("confirm-principal", "default")
    desk.cli("confirm-principal", "leaked")
    revived = desk.cli("get", "printer", "--key", desk.folder / "leaked").returncode == 0
    cordoned = '"cordon' in desk.must("get", "bad-machine", "--json")
    shortened = desk.cli("shorten-wait", "--longest-ttl", "1m").returncode == 0
    verdict(cordoned and not revived and not shortened,
            f"the cordon is kept: {cordoned}; the revoked key works: {revived}; the wait is below a known lease: {shortened}")


def loss_after_a_raise() -> None:
    """The hole hides a raise of max_ttl, and a lease that needed it comes afterwards."""
    site = Site(max_ttl="10m")
    desk, (hurt, *emptied) = site.desk, site.replicas

    file, start_of_hole = write_to(hurt, desk, "before-the-raise")
    desk.must("set-limit", "max_ttl", "1h")
    same_file, end_of_hole = write_to(hurt, desk, "after-the-raise")
    need(file == same_file, "the journal went on in another file")
    desk.must("set-principal", "default", "--max-ttl", "1h")
    desk.must("acquire", "long", "--ttl", "1h")
    write_to(hurt, desk, "last-entry")
    cut_power(site)
    with file.open("r+b") as journal:
        journal.seek(start_of_hole)
        journal.write(b"#" * (end_of_hole - start_of_hole))
    for machine in emptied:
        machine.lose_disk()
    start(site.servers())
    need(hurt.says("repairing the disk"), "no repair began")
    site.accept_loss()
    refused = desk.cli("shorten-wait", "--longest-ttl", "30m")
    verdict(refused.returncode != 0 and "3600000 ms" in refused.stderr, f"shorten-wait said: {refused.stdout} {refused.stderr}")


def go_on_from(hurt: Machine, site: Site, *bad_entries: str) -> None:
    """The power fails, every other disk is gone, and that of `hurt` has a bad byte in each of these entries."""
    write_to(hurt, site.desk, "last-entry")
    cut_power(site)
    for entry in bad_entries:
        damage(hurt, entry)
    for machine in site.replicas:
        if machine is not hurt:
            machine.lose_disk()
    start(site.servers())
    need(hurt.says("repairing the disk"), "no repair began")


def loss_after_two_limits() -> None:
    """After the hole a limit is lowered, and then raised. Only the lost disks knew whether the raise was saved."""
    site = Site()
    desk, hurt = site.desk, site.replicas[0]
    write_to(hurt, desk, "early-entry")
    time.sleep(0.5)  # So the disk knows of saved writes.
    write_to(hurt, desk, "bad-entry")
    for count in (5000, 6000):
        desk.must("set-limit", "max_leases", count)
    go_on_from(hurt, site, "bad-entry")
    site.accept_loss()
    limits = desk.must("limits", "--json")
    verdict('"max_leases":5000,' in limits, limits)


def loss_after_a_removal(answers: bool) -> None:
    """M4: a replica is removed after the hole, and the operator who recovers has a file from before that."""
    site = Site(replicas=5)
    desk, hurt, removed = site.desk, site.replicas[0], site.replicas.pop()
    site.desk = Machine().copy_from(desk)
    write_to(hurt, desk, "early-entry")
    time.sleep(0.5)  # So the disk knows of saved writes.
    write_to(hurt, desk, "bad-entry")
    removed.lose_power()
    desk.must("remove-replica", removed.index)
    go_on_from(hurt, site, "bad-entry")
    if answers:
        removed.lose_disk()
        removed.start()
        site.accept_loss()
    else:
        site.accept_loss("--destroyed", f"replica-{removed.index}")
        removed.start()
    exits = within(10, lambda: removed.process.poll() is not None)
    replicas = list(site.desk.members("replica"))
    verdict(exits and replicas == [0, 1, 2, 3], f"the removed replica exits: {exits}; the replicas are {replicas}")


def begin_a_hole(site: Site) -> tuple[Machine, Machine]:
    """Gives the replica whose disk will be left, and the only operator who learns of the next changes."""
    desk, hurt = site.desk, site.replicas[0]
    site.desk = Machine().copy_from(desk)
    os.chdir(site.desk.folder)
    write_to(hurt, desk, "early-entry")
    time.sleep(0.5)  # So the disk knows of saved writes.
    write_to(hurt, desk, "bad-entry")
    return hurt, desk


def judge_replicas(site: Site, wanted: list[int]) -> None:
    replicas = list(site.desk.members("replica"))
    healthy = site.desk.cli("shorten-wait", "--longest-ttl", "1s").returncode == 0 and site.desk.cli("wait-healthy").returncode == 0
    verdict(healthy and replicas == wanted, f"the replicas are {replicas}; the cluster is healthy: {healthy}")


def loss_after_an_addition(answers: bool) -> None:
    """A replica and a sequencer are added after the hole, and of the three founders one is removed."""
    site = Site()
    hurt, desk = begin_a_hole(site)
    added = [desk.add("replica").start()]
    desk.must("wait-healthy")
    added.append(desk.add("sequencer").start())
    desk.must("wait-healthy")
    site.replicas.pop().lose_power()
    desk.must("remove-replica", 2)
    for machine in added:
        machine.lose_power()
        machine.lose_disk()
    go_on_from(hurt, site, "bad-entry")
    if answers:
        start(added)
        site.accept_loss("--destroyed", "replica-2")
    else:
        said = site.desk.cli("accept-loss", "--destroyed", "replica-2").stderr
        expect("no answer from replica-2,replica-3,sequencer-2" in said, f"the added servers were not missed: {said}")
        site.accept_loss("--destroyed", "replica-2,replica-3,sequencer-2")
        start(added)
    judge_replicas(site, [0, 1, 3])


def loss_after_a_spare_stepped_in() -> None:
    """No file has the change, and no majority of the later members is left without the spare's machine."""
    site = Site(spares=1)
    hurt, _ = begin_a_hole(site)
    spare = site.spares.pop()
    site.replicas.pop().lose_power()
    need(spare.says("replacement finished"), "the spare did not step in")
    write_to(hurt, site.desk, "saved-entry")
    spare.lose_power()
    spare.lose_disk()
    go_on_from(hurt, site, "bad-entry")
    site.replicas[1].stop()
    said = site.desk.cli("accept-loss").stderr
    expect("2 replicas must answer" in said and "later-members.toml" in said, f"no file was offered: {said}")
    spare.config.write_text(Path("later-members.toml").read_text())
    spare.role, spare.index = "replica", 3
    spare.start()
    site.accept_loss("--destroyed", "replica-1,replica-2")
    site.replicas[1].start()
    judge_replicas(site, [0, 1, 3])


def loss_from_a_removed_replica() -> None:
    """Only the removed replica's disk has a cordon, since the other one that is left is damaged just there."""
    site = Site(replicas=5)
    hurt, desk = begin_a_hole(site)
    removed = site.replicas.pop()
    desk.must("cordon", "bad-machine")
    for name in ("saved-entry", "another-entry"):  # So that disk knows that the cordon is saved.
        time.sleep(0.5)
        write_to(removed, desk, name)
    removed.lose_power()
    desk.must("remove-replica", removed.index)
    write_to(hurt, desk, "missed-entry")
    go_on_from(hurt, site, "bad-machine", "missed-entry")
    removed.start()
    site.accept_loss()
    site.desk.must("confirm-principal", "default")
    expect('"cordon' in site.desk.must("get", "bad-machine", "--json"), "the cordon is lost")
    expect(within(10, lambda: removed.process.poll() is not None), "the removed replica still runs")
    judge_replicas(site, [0, 1, 2, 3])


def loss_after_a_new_view() -> None:
    """The hole hides that a view replaced the end of the log. A cordon and a long lease have taken slots that it had used."""
    site = Site()
    desk = site.desk
    site.retune('failure_timeout = "2s"')  # So the leader goes on for a while without its followers.
    desk.must("wait-healthy")
    client = tidelock.Client(desk.config)
    client.acquire("early-entry", ttl=1, auto_renew=False)
    time.sleep(0.5)  # So the disk knows of saved writes.
    hurt = site.replicas[json.loads(desk.must("status", "--json"))["leader"]]
    others = [machine for machine in site.replicas if machine is not hurt]

    def call() -> None:
        with contextlib.suppress(tidelock.Error):
            client.acquire("unsaved-entry", ttl=1, auto_renew=False)

    for machine in others:
        machine.stop()
    time.sleep(1)  # It logs more ticks meanwhile than the next view does before the cordon.
    threading.Thread(target=call, daemon=True).start()
    need(within(5, lambda: places_of(hurt, "unsaved-entry")), "the leader lacks the write")
    for machine in [hurt, *site.sequencers]:  # The sequencers forget what they have stamped.
        machine.stop()
    for machine in others + site.sequencers:
        machine.edit('"2s"', '"50ms"')
        machine.start()
    desk.must("cordon", "bad-machine")
    desk.must("acquire", "long", "--ttl", "9m")
    hurt.edit('"2s"', '"50ms"')
    hurt.start()
    desk.must("wait-healthy")
    write_to(hurt, desk, "bad-entry")  # No other disk will have this one, so the repair cannot end.
    go_on_from(hurt, site, "unsaved-entry", "bad-entry")
    site.accept_loss()
    desk.must("confirm-principal", "default")
    cordoned = '"cordon' in desk.must("get", "bad-machine", "--json")
    shortened = desk.cli("shorten-wait", "--longest-ttl", "1m").returncode == 0
    verdict(cordoned and not shortened, f"the cordon is kept: {cordoned}; the wait is below a known lease: {shortened}")


def rotation() -> None:
    """The cluster key is rotated, and the old one retired, while a damaged replica waits for the entry that it lacks."""
    site = Site(replicas=5)
    site.share_the_key_file()
    tokens = acquire_some(site, 1)
    desk, hurt, others = site.desk, site.replicas[0], site.replicas[1:]
    hurt.stop()
    damage(hurt, "entry-number-0")
    hosts = ", ".join(machine.host for machine in others + site.sequencers)
    shell(f"nft 'add rule inet lab input ip saddr {{ {hosts} }} ip daddr {hurt.host} udp sport 7400 drop'")
    hurt.start()
    need(hurt.says("repairing the disk"), "no repair began")
    desk.must("rotate-cluster-key")
    desk.must("write-principal-key", "default", desk.folder / "client.key")
    desk.must("retire-cluster-key", "--force")
    for machine in others:  # Or the serving group would simply admit it.
        machine.stop()
    heal()
    start(others[:1])
    need(hurt.says("disk repaired"), "the disk was not repaired")
    start(others[1:])
    judge_leases(site, tokens)


def twice() -> None:
    """Disks that have been repaired are damaged again, each in another entry."""
    site = Site()
    tokens = acquire_some(site, 6)
    for first in (0, 3):
        need(site.desk.cli("wait-healthy", seconds=40).returncode == 0, "the cluster is not healthy")
        cut_power(site)
        for machine in site.replicas:
            damage(machine, f"entry-number-{first + machine.index}")
        start(site.servers())
    judge_leases(site, tokens, seconds=10)


{"lift": lift, "loss": lambda: loss(False), "loss-beside-an-older-disk": lambda: loss(True), "rotation": rotation,
 "loss-after-a-raise": loss_after_a_raise, "loss-after-two-limits": loss_after_two_limits,
 "loss-after-a-removal": lambda: loss_after_a_removal(False), "loss-beside-a-removed-replica": lambda: loss_after_a_removal(True),
 "loss-after-an-addition": lambda: loss_after_an_addition(False), "loss-beside-an-added-replica": lambda: loss_after_an_addition(True),
 "loss-after-a-spare": loss_after_a_spare_stepped_in, "loss-from-a-removed-replica": loss_from_a_removed_replica,
 "loss-after-a-new-view": loss_after_a_new_view, "twice": twice}[sys.argv[1]]()
