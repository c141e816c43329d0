"""Nothing is served below cluster version 3, and servers of RELEASE that are left running give no wrong answer."""
import json
import os
import shutil
import signal
import sys

from lab import BINARY, FOLDER, expect, last_line, need, verdict, within
from released import program_of
from separate_files import Machine, Site, switch

RELEASE = os.environ["RELEASE"]
OLD = program_of(RELEASE)
REMEDY = "stop every server of the cluster"


def acquire(desk: Machine, name: str) -> dict[str, object]:
    return json.loads(desk.must("acquire", name, "--ttl", "10m", "--json"))


def version(desk: Machine) -> int:
    return json.loads(desk.must("upgrade", "status", "--json"))["cluster_version"]


def refused() -> None:
    """An operator begins a rolling upgrade, and goes back."""
    site = Site(proxies=1, program=OLD, desk_program=OLD)
    token = acquire(site.desk, "printer")["token"]
    replica = site.replicas[0]
    for machine in (replica, site.sequencers[0]):
        machine.stop()
        files = {file: file.read_bytes() for file in machine.data.iterdir()}
        machine.program = BINARY
        run = machine.cli(machine.role, machine.index)
        expect(run.returncode == 2 and REMEDY in run.stderr and f"(release {RELEASE})" in run.stderr,
               f"the new {machine.role} exited {run.returncode} {last_line(run.stderr)}")
        expect(files == {file: file.read_bytes() for file in machine.data.iterdir()}, "it changed its directory")
        machine.program = OLD
        machine.start()
        site.desk.must("wait-healthy")

    replica.stop()
    replica.lose_disk()
    replica.program = BINARY
    run = replica.cli("replica", replica.index)
    expect(run.returncode == 2 and not any(replica.data.iterdir()), f"an empty new replica exited {run.returncode}")
    if RELEASE == "0.2.0":
        switch(site.proxies, BINARY)
        expect(site.proxies[0].says(REMEDY), "the new proxy names no remedy")
    code = site.desk.persist("validate", "printer", token).returncode
    verdict(code == 0, f"the new servers refused, and the old cluster's validate exited {code}")


def new_commands() -> None:
    """An operator has installed this release, and has restarted nothing."""
    site = Site(program=OLD, desk_program=OLD)
    desk = Machine().copy_from(site.desk)
    for words in (("status",), ("upgrade", "status"), ("set-limit", "max_waiters", 77)):
        run = desk.cli(*words)
        said = " ".join((run.stdout + run.stderr).split())
        expect(REMEDY in said, f"{words[0]} exited {run.returncode}: {said}")
    expect(run.returncode != 0, "set-limit succeeded")
    if RELEASE != "0.2.0":  # That release's limits are fixed, and it has no such command.
        expect(json.loads(site.desk.must("limits", "--json"))["max_waiters"] != 77, "the limit was changed")
    code = site.desk.persist("acquire", "printer").returncode
    verdict(code == 0, f"each command named the remedy, and the old cluster's acquire exited {code}")


def old_commands() -> None:
    """A machine still has the old program, and the key of a cluster that was lifted."""
    def state() -> list[object]:
        return [desk.must("principals", "--json"), desk.must("limits", "--json"), version(desk)]
    site = Site(program=OLD, desk_program=OLD)
    old_desk, desk = site.desk, Machine().copy_from(site.desk)
    token = acquire(old_desk, "printer")["token"]
    switch(site.servers(), BINARY)
    desk.must("wait-healthy")
    before = state()
    orders = (("handover",), ("failover",), ("backup", FOLDER / "backup"), ("accept-loss",), ("revoke", "printer"),
              ("add-principal", "scripts", FOLDER / "scripts.key", "--hold", "scripts/"), ("revoke-principal", "default"))
    for words in orders:
        run = old_desk.cli(*words)
        expect(run.returncode not in (0, 124), f"{words[0]} exited {run.returncode} {last_line(run.stdout + run.stderr)}")
        need("usage" not in run.stderr.lower() and "--help" not in run.stderr, last_line(run.stderr))
    expect(state() == before and not (FOLDER / "backup").exists(), f"it was {before}, and is {state()}")
    desk.must("validate", "printer", token)
    told = [line for each in site.replicas for line in each.log.read_text().splitlines() if "refused a command of release" in line]
    verdict(told and "install this release" in told[0], f"nothing changed, and the replicas logged {told[:1]}")


def restored() -> None:
    """N2: the old release restores a backup, and this one is the first to run those disks."""
    site, backup = Site(program=OLD, desk_program=OLD), FOLDER / "backup"
    site.desk.must("add-principal", "scripts", FOLDER / "scripts.key", "--hold", "scripts/")
    site.desk.must("backup", backup)
    for server in site.servers():
        server.stop()
    machine = Machine(program=OLD)
    machine.must("restore", backup)
    machine.program = BINARY
    machine.spawn("up")
    run = machine.persist("principals")
    verdict("scripts" in run.stdout, f"principals exited {run.returncode} {last_line(run.stderr)}")


def left_running() -> None:
    """The old leader, a follower, the old sequencer and a proxy sleep through the lift."""
    site = Site(replicas=5, proxies=1, program=OLD, desk_program=OLD)
    old_desk, desk = site.desk, Machine().copy_from(site.desk)
    kept, moved = acquire(old_desk, "kept"), acquire(old_desk, "moved")
    status = json.loads(old_desk.must("status", "--json"))
    leader = next(index for index, each in enumerate(status["replicas"]) if each["state"] == "leading")
    stamper = next(index for index, each in enumerate(status["sequencers"]) if each["state"] == "stamping")
    left = [site.replicas[leader], site.replicas[leader - 1], site.sequencers[stamper], *site.proxies]
    for machine in left:
        machine.process.send_signal(signal.SIGSTOP)
    switch([machine for machine in site.servers() if machine not in left], BINARY)
    desk.must("validate", "kept", kept["token"])
    expect(version(desk) == 3, "a majority serves, but not at version 3")
    desk.must("release", moved["handle"])
    token = acquire(desk, "moved")["token"]
    expect(token > moved["token"], "a token fell")

    def expect_no_wrong_answer() -> None:
        for program in (OLD, BINARY):
            for frontend in (site.sequencers[stamper], *site.proxies):
                client = Machine(program=program).copy_from(desk)
                for other in site.sequencers + site.proxies:
                    if other is not frontend:
                        client.edit(other.client_address, f"{other.host}:7499")
                for words in (("validate", "moved", moved["token"]), ("renew", moved["handle"]), ("acquire", "moved", "--ttl", "1m")):
                    run = client.cli(*words, "--timeout", "500ms")
                    expect(run.returncode != 0, f"{words[0]} succeeded through the old {frontend.role}: {run.stdout}")
                    need("usage" not in run.stderr.lower(), last_line(run.stderr))

    for machine in left:
        machine.process.send_signal(signal.SIGCONT)
    expect_no_wrong_answer()
    acquire(desk, "beside")

    # Now only an old sequencer runs, and the lifted replicas restart beside the old ones.
    newer = site.sequencers[1 - stamper]
    newer.stop()
    switch([replica for replica in site.replicas if replica not in left], BINARY)
    expect_no_wrong_answer()
    newer.start()
    desk.must("validate", "moved", token)

    switch(left, BINARY)
    desk.must("wait-healthy")
    codes = [desk.persist("renew", kept["handle"]).returncode, desk.persist("validate", "moved", token).returncode]
    verdict(codes == [0, 0], f"no old server gave a wrong answer, and once all were new, renew and validate exited {codes}")


def loss() -> None:
    """The old cluster has lost its majority, so its last disk is lifted in a new history."""
    site = Site(max_ttl="1s", program=OLD, desk_program=OLD)
    site.desk.must("acquire", "printer", "--ttl", "1s")
    for replica in site.replicas[1:]:
        replica.lose_power()
        replica.lose_disk()
    switch(site.servers(), BINARY)
    site.desk.program = BINARY
    site.accept_loss()
    expect(within(30, lambda: version(site.desk) == 3), "the new history is not at version 3")
    expect(site.desk.cli("get", "printer").returncode == 2, "the default key is not suspended")
    site.desk.must("confirm-principal", "default")
    site.desk.must("get", "printer")
    run = site.desk.cli("acquire", "printer", "--ttl", "1s")
    verdict("grants nothing" in run.stderr, f"after the accepted loss, acquire exited {run.returncode} {last_line(run.stderr)}")


def through_0_4() -> None:
    """Release 0.4.0 is refused until it has finalized. Then a replica that slept through that catches up beside it."""
    previous = program_of("0.4.0")
    site = Site(proxies=1, program=OLD, desk_program=OLD)
    token = acquire(site.desk, "printer")["token"]
    site.desk.program = previous
    switch(site.servers(), previous)
    site.desk.must("wait-healthy")
    replica = site.replicas[0]
    replica.stop()
    replica.program = BINARY
    run = replica.cli("replica", replica.index)
    expect(run.returncode == 2 and "(release 0.4.0)" in run.stderr, f"the new replica exited {run.returncode} {last_line(run.stderr)}")
    old_disk = shutil.copytree(replica.data, replica.folder / "old")
    replica.program = previous
    replica.start()
    site.desk.must("wait-healthy")
    site.desk.must("upgrade", "finalize")

    replica.lose_power()
    replica.lose_disk()
    shutil.copytree(old_disk, replica.data, dirs_exist_ok=True)
    for program in (BINARY, previous, BINARY):
        for machine in site.servers():
            switch([machine], program)
            site.desk.must("wait-healthy")
    code = site.desk.persist("validate", "printer", token).returncode
    verdict(code == 0, f"it rolled forward, back and forward, and validate exited {code}")


{"through-0.4.0": through_0_4, "refused": refused, "left-running": left_running, "loss": loss,
 "new-commands": new_commands, "old-commands": old_commands, "restored": restored}[sys.argv[1]]()
