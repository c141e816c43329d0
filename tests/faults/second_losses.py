"""B15, B16, D35, D38, V3: a recovery that fails half way, or is slow, loses nothing that a remaining disk has."""
import json
import os
import re
import sys
import urllib.request

from lab import FOLDER, expect, heal, need, tidelock, verdict, within
from separate_files import Machine, Site
from struck_site import accept_loss, cut_power, drop, offer

os.chdir(FOLDER)  # The command writes its file to the working folder.


def site_with_a_space(replicas: int = 3) -> Site:
    site = Site(replicas=replicas, max_ttl="1s")
    site.desk.must("add-space", "jobs")
    site.desk.must("put-record", "jobs", "pending", "run once")
    return site


def replicas_in(desk: Machine) -> list[dict]:
    return json.loads(desk.cli("status", "--json").stdout)["replicas"]


def await_proof(desk: Machine) -> None:
    """Until the disk of each running replica knows that the writes so far are saved."""
    def reaches(slot: int) -> bool:
        return all(each.get("sync_point", slot) >= slot for each in replicas_in(desk))
    for _ in range(2):  # The first round's sync points reach the disks with the second's entries.
        end = max(each.get("durable", 0) for each in replicas_in(desk))
        need(within(30, lambda end=end: reaches(end + 2)), "the sync points stand still")
    need(within(30, lambda: all(each.get("durable", end + 4) >= end + 4 for each in replicas_in(desk))), "a disk is stuck")


def keys_in(desk: Machine) -> list[str]:
    return [json.loads(line)["key"] for line in desk.must("list-records", "jobs", "--json").splitlines() if '"key"' in line]


def abandon_after_one_disk(site: Site, *flags: str) -> Machine:
    """Gives the source. Every server is stopped afterwards."""
    said = offer(site.desk, *flags)
    source = site.replicas[int(re.findall(r"those that replica (\d) knows", said)[0])]
    drop([source], [machine for machine in site.replicas if machine is not source])
    command = site.desk.spawn("accept-loss", *flags, "--confirm", re.findall(r"--confirm (\w+)", said)[0])
    need(within(30, lambda: replicas_in(site.desk)[source.index].get("history")), "no disk obeyed")
    command.kill()
    for machine in site.servers():
        machine.stop()
    heal()
    return source


def stale_backup(desk: Machine) -> dict:
    return json.loads(desk.must("backup", FOLDER / "backup", "--allow-stale", "--json"))


def best_disk() -> None:
    """The first run reaches only the best disk. The other one with data was down for the last writes."""
    site = site_with_a_space()
    desk, (stale, best, _) = site.desk, site.replicas
    await_proof(desk)
    stale.stop()
    desk.must("delete-record", "jobs", "pending")
    desk.must("add-space", "later")
    for key in ("done/1", "done/2"):
        desk.must("put-record", "jobs", key, "ok")
    await_proof(desk)
    cut_power(site, [stale, best])
    need(abandon_after_one_disk(site) is best, "the stale disk was the first source")
    for machine in site.servers():
        machine.start()
    offer(desk)
    expect(stale_backup(desk)["records"] == 2, "the backup is of the stale disk")
    listed = accept_loss(desk)
    keys = keys_in(desk)
    verdict(keys == ["done/1", "done/2"] and "later" in desk.must("spaces") and "held-commits-" in listed, f"{keys} {listed}")


def overtaken() -> None:
    """A run is given up after one disk has obeyed. The others serve on, and so are ahead of it at the next loss."""
    site = site_with_a_space(replicas=5)
    desk = site.desk
    await_proof(desk)
    for machine in site.servers():
        machine.stop()
    site.replicas[1].lose_power()
    for machine in site.replicas[:3] + site.sequencers:
        machine.start()
    flags = ("--destroyed", "replica-3,replica-4")
    dormant = abandon_after_one_disk(site, *flags)
    for machine in [dormant] + [machine for machine in site.servers() if machine is not dormant]:
        machine.start()
    expect(within(30, lambda: desk.cli("status").returncode == 0), "the other four disks do not serve")
    desk.must("put-record", "jobs", "since", "ok")
    dormant.stop()
    await_proof(desk)
    cut_power(site, [dormant, site.replicas[4]])
    accept_loss(desk)
    keys = keys_in(desk)
    verdict(keys == ["pending", "since"], str(keys))


def slow_copy(is_killed: bool) -> None:
    """The first snapshot takes longer to copy than an order lasts. If the command is killed, nobody renews that."""
    site = site_with_a_space()
    desk, count = site.desk, 240
    desk.must("set-principal", "default", "--admin", "jobs")
    with tidelock.Client(desk.config) as client:
        for number in range(count):
            need(within(30, lambda key=str(number): client.space("jobs").put(key, os.urandom(60000))), "a put failed")
    await_proof(desk)
    for machine in site.replicas:
        machine.edit("[tuning]\n", "[tuning]\ncatch_up_bytes_per_second = 1048576\n")
    cut_power(site, site.replicas[:1])
    command = desk.spawn("accept-loss", "--confirm", re.findall(r"--confirm (\w+)", offer(desk))[0])
    if is_killed:
        need(within(60, lambda: replicas_in(desk)[0].get("history")), "no disk obeyed")
        command.kill()
    expect(command.wait() == 0 or is_killed, desk.log.read_text()[-300:])
    expect(within(120, lambda: desk.cli("status").returncode == 0), "the cluster does not serve")
    verdict(f'"records":{count + 1},' in desk.must("spaces", "--json"), "the records after one run")


def listed() -> None:
    """`halt_at_slot` makes a tail of confirmed writes. The command names each that it drops."""
    site = site_with_a_space()
    desk = site.desk
    desk.must("add-space", "old")
    await_proof(desk)
    halt_at = max(each["end"] for each in replicas_in(desk)) + 1
    for words in (("add-space", "later", "--rate", 7), ("set-space", "jobs", "--rate", 9), ("remove-space", "old"),
                  ("rival-time", "default", "--set", "3s"), ("delete-record", "jobs", "pending")):
        desk.must(*words)
    await_proof(desk)
    site.retune(f"halt_at_slot = {halt_at}")
    said = accept_loss(desk)
    lines = [json.loads(line) for line in max(FOLDER.glob("held-commits-*")).read_text().splitlines()]
    expect(lines[:-1] == [{"kind": "rival-time", "name": "default", "time_ms": 3000},
                          {"kind": "add-space", "space": "later", "max_bytes": 64 << 20, "rate": 7},
                          {"kind": "set-space", "space": "jobs", "rate": 9}, {"kind": "remove-space", "space": "old"}], str(lines))
    expect(lines[-1]["changes"] == [{"change": "delete", "key": "pending"}], str(lines))
    verdict("rival times" in said and "remove-space" in said, said)


def other_history() -> None:
    """After a loss, the operator goes back to the old disks. Then a disk of each history is left, with its own records."""
    site = site_with_a_space()
    desk, (first, *others) = site.desk, site.replicas
    await_proof(desk)
    for machine in site.servers():
        machine.stop()
    stand_ins = [Machine("replica", machine.index).copy_from(desk) for machine in others]
    for machine in [first, *site.sequencers, *stand_ins]:
        machine.start()
    accept_loss(desk)
    desk.must("put-record", "jobs", "only-here", "ok")
    await_proof(desk)
    for machine in [first, *site.sequencers, *stand_ins]:
        machine.stop()
    for machine in others + site.sequencers:
        machine.start()
    desk.must("put-record", "jobs", "only-there", "ok")
    await_proof(desk)
    cut_power(site, [first, others[0]])
    expect(within(30, lambda: "replica 0 may have records" in desk.cli("accept-loss").stderr), desk.cli("accept-loss").stderr)
    first.stop()
    first.lose_disk()
    first.start()
    accept_loss(desk)
    keys = keys_in(desk)
    verdict(keys == ["only-there", "pending"], str(keys))


def grants_anchor(ttl: int) -> bool:
    """Through the etcd front."""
    request = urllib.request.Request("http://127.0.0.1:2379/v3/lease/grant", json.dumps({"TTL": ttl}).encode())
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as answer:
            return "ID" in json.load(answer)
    except OSError:
        return False


def anchor() -> None:
    """Only the first run's source knows of a long anchor, in its tail. The second run goes on from another disk."""
    site = site_with_a_space()
    desk, (halted, other, emptied) = site.desk, site.replicas
    desk.must("set-principal", "default", "--admin", "jobs")
    await_proof(desk)
    halted.edit("[tuning]\n", f"[tuning]\nhalt_at_slot = {replicas_in(desk)[0]['end']}\n")  # From its next start.
    await_proof(desk)
    other.stop()
    front = desk.spawn("etcd", "--space", "jobs")
    need(within(30, lambda: grants_anchor(3000)), "no anchor")
    front.kill()
    await_proof(desk)
    cut_power(site, [halted, other])
    other.stop()
    need(abandon_after_one_disk(site, "--destroyed", "replica-1") is halted, "the empty disk was the source")
    halted.copy_from(emptied)
    for machine in site.servers():
        machine.start()
    need("those that replica 1 knows" in offer(desk), "the first snapshot is the source again")
    accept_loss(desk)
    desk.must("shorten-wait", "--longest-ttl", "1s")
    verdict(within(10, lambda: "some space grants no etcd lease" in desk.cli("status").stdout), desk.cli("status").stdout[:300])


def cut_off_backup() -> None:
    """Only one replica answers the machine that takes the backup."""
    site = site_with_a_space()
    desk, file = site.desk, FOLDER / "backup"
    desk.must("backup", FOLDER / "current", "--allow-stale")
    expect('"may_be_stale":false' in desk.must("check-backup", FOLDER / "current", "--json"), "a current backup is marked")
    await_proof(desk)
    for machine in site.servers()[1:]:
        machine.stop()
    refused = desk.spawn("backup", FOLDER / "refused")  # Both wait for an election.
    expect(stale_backup(desk)["may_be_stale"], "the result has no mark")
    expect(refused.wait() == 3 and desk.says("--allow-stale") and not list(FOLDER.glob("refused*")), "it was taken by default")
    expect("MAY LACK CONFIRMED WRITES" in desk.must("check-backup", file), "check-backup shows no mark")

    alone = site.replicas[0]
    alone.stop()
    alone.lose_disk()
    alone.start()
    need(within(30, lambda: replicas_in(desk)[0].get("trust") == "lost"), "the empty replica is silent")
    run = desk.cli("backup", FOLDER / "empty", "--allow-stale")
    expect(run.returncode == 3 and "snapshot" not in run.stderr, f"beside an empty disk: {run.returncode} {run.stderr}")
    alone.stop()

    run = Machine().cli("restore", file, "--json")
    verdict('"may_be_stale":true' in run.stdout and "MAY LACK CONFIRMED WRITES" in run.stderr, run.stdout + run.stderr)


{"best-disk": best_disk, "overtaken": overtaken, "listed": listed, "other-history": other_history,
 "slow-copy": lambda: slow_copy(False), "slow-copy-alone": lambda: slow_copy(True),
 "anchor": anchor, "cut-off-backup": cut_off_backup}[sys.argv[1]]()
