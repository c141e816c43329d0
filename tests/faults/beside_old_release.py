"""U1: a cluster of RELEASE can go back until `upgrade finalize`, and that release does no harm afterwards."""
import json
import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

from lab import BINARY, FOLDER, expect, finish, heal, last_line, need, shell, tidelock, verdict, within
from released import latest_version_of, program_of
from separate_files import Machine, Site, switch

RELEASE = os.environ["RELEASE"]
OLD = program_of(RELEASE)
OLD_VERSION, NEW_VERSION = latest_version_of(OLD), latest_version_of(BINARY)
FINALIZE_RAISES = NEW_VERSION > OLD_VERSION
ALL_ARE_NEW = "ready" if FINALIZE_RAISES else "finalized"


def need_a_version_to_raise() -> None:
    if not FINALIZE_RAISES:
        finish(77, f"skipped: both releases have cluster version {NEW_VERSION}, so `upgrade finalize` has nothing to do")


def upgrade_status(site: Site) -> dict[str, Any]:
    return json.loads(site.desk.must("upgrade", "status", "--json"))


def expect_stage(site: Site, version: int, stage: str) -> None:
    reached = within(15, lambda: (it := upgrade_status(site))["cluster_version"] == version and it["stage"] == stage)
    expect(reached, f"it is not {stage} at version {version}: {upgrade_status(site)}")


def expect_finding(site: Site, server: str) -> None:
    """The cluster serves, but `status` names the old server, and `wait-healthy` waits for it."""
    finding = f"{server} runs release {RELEASE}, which lacks cluster version {NEW_VERSION}"
    expect(within(30, lambda: finding in (shown := site.desk.cli("status", "--json").stdout) and json.loads(shown)["serving"]),
           f"`status` does not name {server}")
    desk = Machine().copy_from(site.desk)
    waiting = desk.spawn("wait-healthy")
    expect(desk.says(finding) and waiting.poll() is None, f"`wait-healthy` does not wait for {server}: {last_line(desk.log.read_text())}")
    waiting.kill()


def expect_way_back(site: Site) -> None:
    switch(site.servers(), OLD)
    run = site.desk.cli("wait-healthy")
    expect(run.returncode == 0, f"it cannot go back: {[last_line(each.log.read_text()) for each in site.replicas]}")
    expect_stage(site, OLD_VERSION, "rolling")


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
    expect_stage(site, NEW_VERSION, "finalized")
    site.desk.must("validate", "printer", token)
    kept = json.loads(site.desk.must("limits", "--json"))["max_waiters"], [*site.desk.members("replica")], [*site.desk.members("proxy")]
    verdict(kept == (77, [1, 2, 3], [0]), f"it went back and forward, and max_waiters, the replicas and the proxies are {kept}")


def ended_keys() -> None:
    """This release ends two keys, and fails to end a third. Then the cluster goes back."""
    site = Site(program=OLD)
    keys = {name: site.desk.folder / f"{name}.key" for name in ("revoked", "rotated", "refused")}
    for name, key in keys.items():
        site.desk.must("add-principal", name, key, "--read", "printer")
    site.restart(site.servers())
    site.desk.must("revoke-principal", "revoked")
    site.desk.must("rotate-principal", "rotated", site.desk.folder / "next.key", "--grace", "0s")
    site.desk.must("rotate-principal", "refused", site.desk.folder / "other.key", "--grace", "1h")
    run = site.desk.persist("rotate-principal", "refused", site.desk.folder / "other.key", "--grace", "1s")
    need(run.returncode == 2, f"a rotation that would cut a grace short exited {run.returncode}")
    expect_way_back(site)
    codes = {name: site.desk.persist("get", "printer", "--key", key).returncode for name, key in keys.items()}
    verdict(codes == {"revoked": 2, "rotated": 2, "refused": 0}, f"with the first keys, get exited {codes}")


def commands(servers: Path, desk: Path) -> None:
    """One release's commands operate the other's servers, in a cluster that the older release made."""
    site = Site(program=OLD, desk_program=desk)
    if servers != OLD:
        site.restart(site.servers())
    desk, key = site.desk, FOLDER / "scripts.key"
    desk.must("add-principal", "scripts", key, "--hold", "scripts/")
    token = json.loads(desk.must("acquire", "scripts/one", "--ttl", "10m", "--json", "--key", key))["token"]
    desk.must("set-limit", "max_waiters", 77)
    desk.must("cordon", "printer")
    for words in (("status",), ("upgrade", "status"), ("handover",), ("failover",), ("backup", FOLDER / "backup")):
        desk.must(*words)
        desk.must("wait-healthy")
    for role in ("proxy", "replica"):
        new = desk.add(role)
        new.program = servers
        new.start()
        desk.must("wait-healthy")
    desk.must("remove-replica", 0)
    desk.must("validate", "scripts/one", token, "--key", key)
    expect(desk.cli("acquire", "printer").returncode == 1, "the cordon does not hold")
    kept = json.loads(desk.must("limits", "--json"))["max_waiters"], [*desk.members("replica")], [*desk.members("proxy")]
    verdict(kept == (77, [1, 2, 3], [0]), f"max_waiters, the replicas and the proxies are {kept}")


def finalized() -> None:
    site = Site(proxies=1, program=OLD)
    old_desk = Machine(program=OLD).copy_from(site.desk)
    site.restart(site.servers())
    site.desk.must("upgrade", "finalize")

    switch(site.sequencers + site.proxies, OLD)
    expect_stage(site, NEW_VERSION, "rolling")
    expect_finding(site, "sequencer 0")
    token = json.loads(old_desk.must("acquire", "printer", "--ttl", "10m", "--json"))["token"]
    old_desk.must("set-limit", "max_waiters", 77)
    switch(site.sequencers + site.proxies, BINARY)
    site.desk.must("wait-healthy")
    expect_stage(site, NEW_VERSION, "finalized")
    code = site.desk.persist("validate", "printer", token).returncode
    verdict(code == 0, f"old frontends served, and validate exited {code}")


def old_proxy() -> None:
    """The only proxy goes back after finalize, within the same session. It would spoil the requests that it does not know."""
    def calls_at_proxy() -> int:
        return within(30, lambda: [each["counters"]["calls"] for each in json.loads(site.desk.cli("status", "--json").stdout)["proxies"]
                                   if "counters" in each])[0]

    def spares_the_proxy() -> bool:
        before = calls_at_proxy()
        for _ in range(60):
            client.get("printer")
        return calls_at_proxy() - before < 15  # The operator's probes are calls too.
    site = Site(proxies=1, program=OLD)
    site.restart(site.servers())
    site.desk.must("upgrade", "finalize")
    site.desk.must("add-space", "jobs")
    site.desk.must("set-principal", "default", "--admin", "jobs")
    with tidelock.Client(site.desk.config) as client:
        need(within(30, lambda: not spares_the_proxy()), "the client never used the proxy")
        switch(site.proxies, OLD)
        expect_finding(site, "proxy 0")
        expect(within(30, spares_the_proxy), "the old proxy kept its client")
    with tidelock.Client(site.desk.config) as client:
        for step in range(40):
            client.space("jobs").put("job", str(step))
        site.restart(site.proxies)
        returned = within(30, lambda: not spares_the_proxy())
    verdict(bool(returned), f"the old proxy had no clients, and once it was new they {'returned' if returned else 'stayed away'}")


def old_replica() -> None:
    need_a_version_to_raise()
    site = Site(program=OLD)
    old_desk, backup = Machine(program=OLD).copy_from(site.desk), FOLDER / "backup"
    token = json.loads(old_desk.must("acquire", "printer", "--ttl", "10m", "--json"))["token"]
    site.restart(site.servers())
    site.desk.must("upgrade", "finalize")
    expect(old_desk.cli("backup", backup).returncode != 0 and not backup.exists(), "the old command left a backup")

    replica = site.replicas[0]
    replica.stop(signal.SIGTERM)
    files = {file: file.stat().st_mtime_ns for file in replica.data.iterdir()}
    replica.program = OLD
    run = replica.cli("replica", 0)
    expect(run.returncode == 2 and "is in format" in run.stderr, f"the old replica exited {run.returncode} {last_line(run.stderr)}")
    expect(files == {file: file.stat().st_mtime_ns for file in replica.data.iterdir()}, "the old replica changed its directory")

    replica.lose_disk()
    replica.start()
    told = within(20, lambda: "of a later release" in replica.log.read_text()
                  or f"lacks cluster version {NEW_VERSION}" in site.desk.cli("status").stdout)
    expect(told, "nothing says why an empty old replica does not catch up")
    site.restart([replica])
    code = site.desk.persist("validate", "printer", token).returncode
    verdict(code == 0, f"old replicas were refused, and validate exited {code}")


def old_spare_steps_in() -> None:
    site = Site(spares=1, program=OLD)
    site.restart(site.replicas + site.sequencers)
    site.replicas[0].stop()
    expect(site.spares[0].says("replacement finished"), "the old spare did not step in")
    replicas = [*site.desk.members("replica")]
    verdict(replicas == [1, 2, 3], f"the replicas are {replicas}")


def old_spare() -> None:
    need_a_version_to_raise()
    site = Site(spares=1, program=OLD)
    site.restart(site.replicas + site.sequencers)
    run = site.desk.cli("upgrade", "finalize")
    expect(run.returncode == 1 and "spare 0" in run.stderr, f"finalize exited {run.returncode} {last_line(run.stderr)}")
    expect("spare 0" in site.desk.must("upgrade", "status"), "`upgrade status` does not name the spare")
    site.restart(site.spares)
    code = site.desk.persist("upgrade", "finalize").returncode
    verdict(code == 0, f"finalize was refused, and with a new spare exited {code}")


def unlisted_proxy() -> None:
    need_a_version_to_raise()
    site = Site(proxies=1, program=OLD)
    site.restart(site.replicas + site.sequencers)
    site.desk.config.write_text(site.desk.config.read_text().partition("[[proxies]]")[0])
    run = site.desk.cli("upgrade", "finalize")
    verdict(run.returncode == 1 and "proxy 0" in run.stderr, f"finalize exited {run.returncode} {last_line(run.stderr)}")


def back_during_finalize() -> None:
    """A sequencer goes back while `upgrade finalize` waits for a leader."""
    need_a_version_to_raise()
    site = Site(program=OLD)
    site.restart(site.servers())
    hosts = ", ".join(machine.host for machine in site.replicas)
    shell(f"nft 'add rule inet lab input ip saddr {{ {hosts} }} ip daddr {{ {hosts} }} drop'")
    need(within(20, lambda: all(each["state"] != "leader" for each in site.desk.members("replica").values())), "there is a leader")
    finalize = site.desk.spawn("upgrade", "finalize")
    time.sleep(1)
    switch(site.sequencers[:1], OLD)
    heal()
    code = finalize.wait()
    verdict(code in (1, 3) and '"rolling"' in site.desk.must("upgrade", "status", "--json"),
            f"finalize exited {code} {last_line(site.desk.log.read_text())}")


def after_a_removal() -> None:
    """N9: the other servers have just heard the removed replica."""
    site = Site(replicas=5, program=OLD)
    site.restart(site.replicas[:4] + site.sequencers)
    site.desk.must("remove-replica", 4)
    expect_stage(site, OLD_VERSION, ALL_ARE_NEW)
    run = site.desk.cli("upgrade", "finalize")
    verdict(run.returncode == 0, f"finalize exited {run.returncode} {last_line(run.stderr)}")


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
    version = upgrade_status(site)["cluster_version"]
    if version == OLD_VERSION:
        expect_way_back(site)
    code = site.desk.persist("acquire", "printer").returncode
    verdict(code == 0, f"the cluster began at version {version}, and acquire exited {code}")


def lose_all_disks_but_one(site: Site) -> None:
    for replica in site.replicas[1:]:
        replica.lose_power()
        replica.lose_disk()
    for replica in site.replicas[1:]:
        replica.start()
    site.accept_loss()


def loss() -> None:
    site = Site(max_ttl="1s", program=OLD)
    site.restart(site.servers())
    lose_all_disks_but_one(site)
    expect_stage(site, OLD_VERSION, ALL_ARE_NEW)
    switch(site.servers(), OLD)
    run = site.desk.persist("confirm-principal", "default")
    verdict(run.returncode == 0, f"with the old servers, confirm-principal exited {run.returncode} {last_line(run.stderr)}")


def suspended_key() -> None:
    """D39: the frontends and a command are old."""
    site = Site(program=OLD)
    site.restart(site.replicas)
    lose_all_disks_but_one(site)
    code = site.desk.persist("get", "printer").returncode
    expect(code == 2, f"with the key of a suspended principal, get exited {code}")
    Machine(program=OLD).copy_from(site.desk).must("confirm-principal", "default")
    code = site.desk.persist("get", "printer").returncode
    verdict(code == 0, f"once the old command had confirmed the key, get exited {code}")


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
    expect("another release" in run.stderr if FINALIZE_RAISES else run.returncode == 0,
           f"the old check-backup exited {run.returncode} {last_line(run.stderr)}")
    for name, restorer, server in (("old", BINARY, BINARY), ("old", OLD, BINARY), ("ready", OLD, OLD), ("finalized", BINARY, BINARY)):
        machine = Machine(program=restorer)
        machine.must("restore", FOLDER / name)
        machine.program = server
        machine.process = machine.spawn("up")
        expect("scripts" in machine.must("principals"), f"the backup `{name}` lost a principal")
        machine.stop(signal.SIGTERM)
    verdict(True, "all were restored")


{"going-back": going_back, "ended-keys": ended_keys, "old-commands": lambda: commands(BINARY, OLD),
 "new-commands": lambda: commands(OLD, BINARY), "finalized": finalized, "old-replica": old_replica, "old-proxy": old_proxy,
 "old-spare-steps-in": old_spare_steps_in, "old-spare": old_spare, "unlisted-proxy": unlisted_proxy,
 "back-during-finalize": back_during_finalize, "after-a-removal": after_a_removal, "idle-client": idle_client,
 "first-start": first_start, "loss": loss, "suspended-key": suspended_key, "backups": backups}[sys.argv[1]]()
