"""U1: a cluster of 0.3.0 can go back until `upgrade finalize`, and that release does no harm afterwards."""
import json
import signal
import sys
import time
from pathlib import Path
from typing import Any

from lab import BINARY, FOLDER, ROOT, finish, last_line, need, tidelock, verdict, within
from separate_files import Machine, Site

OLD = ROOT / "build-released-0.3.0/build/tidelock"
if not OLD.exists():
    finish(77, "skipped: run tests/released/build --release 0.3.0 tidelock")


def expect(holds: object, otherwise: str) -> None:
    if not holds:
        verdict(False, otherwise)


def upgrade_status(site: Site) -> dict[str, Any]:
    return json.loads(site.desk.must("upgrade", "status", "--json"))


def expect_stage(site: Site, version: int, stage: str) -> None:
    reached = within(15, lambda: (it := upgrade_status(site))["cluster_version"] == version and it["stage"] == stage)
    expect(reached, f"it is not {stage} at version {version}: {upgrade_status(site)}")


def switch(machines: list[Machine], program: Path) -> None:
    for machine in machines:
        machine.stop()
    for machine in machines:
        machine.program = program
        machine.start()


def expect_way_back(site: Site) -> None:
    switch(site.servers(), OLD)
    run = site.desk.cli("wait-healthy")
    expect(run.returncode == 0, f"it cannot go back: {[last_line(each.log.read_text()) for each in site.replicas]}")
    expect_stage(site, 2, "rolling")


def going_back() -> None:
    """This release changes a limit and the members, and a spare replaces a replica. Finalize later keeps all that."""
    site = Site(spares=1, program=OLD)
    site.restart(site.servers())
    token = json.loads(site.desk.must("acquire", "printer", "--ttl", "10m", "--json"))["token"]
    site.desk.must("set-limit", "max_waiters", 77)
    site.proxies.append(site.desk.add("proxy").start())
    site.replicas.pop(0).stop()
    need(site.spares[0].says("replacement finished"), "the spare did not step in")
    expect_way_back(site)
    site.restart(site.servers())
    site.desk.must("upgrade", "finalize")
    expect_stage(site, 3, "finalized")
    site.desk.must("validate", "printer", token)
    kept = json.loads(site.desk.must("limits", "--json"))["max_waiters"], [*site.desk.members("replica")], [*site.desk.members("proxy")]
    verdict(kept == (77, [1, 2, 3], [0]), f"it went back and forward, and max_waiters, the replicas and the proxies are {kept}")


def finalized() -> None:
    site = Site(proxies=1, program=OLD)
    old_desk = Machine(program=OLD).copy_from(site.desk)
    site.restart(site.servers())
    site.desk.must("upgrade", "finalize")

    switch(site.sequencers + site.proxies, OLD)
    site.desk.must("wait-healthy")
    expect_stage(site, 3, "rolling")
    token = json.loads(old_desk.must("acquire", "printer", "--ttl", "10m", "--json"))["token"]
    old_desk.must("set-limit", "max_waiters", 77)
    backup = FOLDER / "backup"
    expect(old_desk.cli("backup", backup).returncode != 0 and not backup.exists(), "the old command left a backup")
    site.restart(site.sequencers + site.proxies)
    expect_stage(site, 3, "finalized")

    replica = site.replicas[0]
    replica.stop(signal.SIGTERM)
    files = {file: file.stat().st_mtime_ns for file in replica.data.iterdir()}
    replica.program = OLD
    run = replica.cli("replica", 0)
    expect(run.returncode == 2 and "is in format 13" in run.stderr, f"the old replica exited {run.returncode} {last_line(run.stderr)}")
    expect(files == {file: file.stat().st_mtime_ns for file in replica.data.iterdir()}, "the old replica changed its directory")

    replica.lose_disk()
    replica.start()
    told = within(20, lambda: "of a later release" in replica.log.read_text() or "lacks cluster version 3" in site.desk.cli("status").stdout)
    expect(told, "nothing says why an empty old replica does not catch up")
    site.restart([replica])
    code = site.desk.persist("validate", "printer", token).returncode
    verdict(code == 0, f"old frontends served, old replicas were refused, and validate exited {code}")


def old_spare() -> None:
    site = Site(spares=1, program=OLD)
    site.restart(site.replicas + site.sequencers)
    run = site.desk.cli("upgrade", "finalize")
    expect(run.returncode == 1 and "spare 0" in run.stderr, f"finalize exited {run.returncode} {last_line(run.stderr)}")
    expect("spare 0" in site.desk.must("upgrade", "status"), "`upgrade status` does not name the spare")
    site.restart(site.spares)
    code = site.desk.persist("upgrade", "finalize").returncode
    verdict(code == 0, f"finalize was refused, and with a new spare exited {code}")


def after_a_removal() -> None:
    """N9: the other servers have just heard the removed replica."""
    site = Site(replicas=5, program=OLD)
    site.restart(site.replicas[:4] + site.sequencers)
    site.desk.must("remove-replica", 4, "--no-old-clients")
    expect_stage(site, 2, "ready")
    run = site.desk.cli("upgrade", "finalize")
    verdict(run.returncode == 0, f"finalize exited {run.returncode} {last_line(run.stderr)}")


def old_accept_loss() -> None:
    """M4: a proxy's index has been reused, and the old command then accepts a loss."""
    site = Site(max_ttl="1s")
    gone = site.desk.add("proxy")
    site.desk.must("remove-proxy", 0)
    site.proxies.append(site.desk.add("proxy").start())
    need(site.proxies[0].index == 0, "the index was not reused")
    site.desk.must("wait-healthy")
    site.restart(site.replicas[:1])  # So its disk says that the changes were saved.
    for machine in site.servers():
        machine.lose_power()
    for replica in site.replicas[1:]:
        replica.lose_disk()
    for machine in site.servers():
        machine.start()
    site.desk.program = OLD
    site.accept_loss()
    code = gone.cli("proxy", 0, seconds=5).returncode
    verdict(code == 0, f"the removed proxy exited {code}")


def idle_client() -> None:
    """U1: a client of this release makes no call after a rotation. It only checks in, every 10 s."""
    site = Site(program=OLD)
    site.share_the_key_file()
    with tidelock.Client(site.desk.config) as client:
        client.get("printer")
        site.desk.must("rotate-cluster-key")
        time.sleep(13)
        run = site.desk.cli("retire-cluster-key", "--unused-for", "12s")
    need(run.returncode == 0 or "clients still use" in run.stderr, last_line(run.stderr))
    verdict(run.returncode == 0, f"retire-cluster-key exited {run.returncode} {last_line(run.stderr)}")


def first_start() -> None:
    """The old release makes the keys and one disk. This one makes the other disks, and is the first to run them."""
    site = Site(keys_by=OLD)
    expect_way_back(site)
    verdict(True, "the cluster began at version 2")


def loss() -> None:
    site = Site(max_ttl="1s", program=OLD)
    site.restart(site.servers())
    for replica in site.replicas[1:]:
        replica.lose_power()
        replica.lose_disk()
    for replica in site.replicas[1:]:
        replica.start()
    site.accept_loss()
    expect_stage(site, 2, "ready")
    switch(site.servers(), OLD)
    run = site.desk.persist("confirm-principal", "default")
    verdict(run.returncode == 0, f"with the old servers, confirm-principal exited {run.returncode} {last_line(run.stderr)}")


def backups() -> None:
    """Each is restored by every release that has its cluster version."""
    site = Site(program=OLD)
    old_desk = Machine(program=OLD).copy_from(site.desk)
    old_desk.must("add-principal", "scripts", FOLDER / "scripts.key", "--hold", "scripts/")
    old_desk.must("backup", FOLDER / "old")
    site.restart(site.servers())
    site.desk.must("backup", FOLDER / "ready")
    site.desk.must("upgrade", "finalize")
    site.desk.must("backup", FOLDER / "finalized")
    for server in site.servers():
        server.stop()
    run = old_desk.cli("check-backup", FOLDER / "finalized")
    expect("another release" in run.stderr, f"the old check-backup exited {run.returncode} {last_line(run.stderr)}")
    for name, program in (("old", BINARY), ("ready", OLD), ("finalized", BINARY)):
        machine = Machine(program=program)
        machine.must("restore", FOLDER / name)
        machine.process = machine.spawn("up")
        expect("scripts" in machine.must("principals"), f"the backup `{name}` lost a principal")
        machine.stop(signal.SIGTERM)
    verdict(True, "all three were restored")


{"going-back": going_back, "finalized": finalized, "old-spare": old_spare, "first-start": first_start, "loss": loss,
 "backups": backups, "after-a-removal": after_a_removal, "old-accept-loss": old_accept_loss, "idle-client": idle_client}[sys.argv[1]]()
