"""The step from cluster version 3 to 4 is cut short, missed or lost, while servers go back and forth between the releases."""
import json
import time

import lab
from released import latest_version_of
from releases import NEW
from servers import replica_ports, sequencer_ports
from trials.backlogs import LARGE, start_acquiring
from trials.histories import move_keys_away, replace_clients
from trials.mixtures import strike_at_random
from trials.readers import start_with_readers


def succeeds(trial, *words):
    went = lab.within(40, lambda: trial.servers.cli(*words, seconds=60).returncode == 0)
    if not trial.expect("upgradeGoesThrough", went, f"{words} did not succeed: {trial.servers.cli('status').stdout[:600]}"):
        trial.abandon()


def restart(servers, members, program):
    """At once. A controller takes its sequencer along."""
    servers.installed.update(dict.fromkeys(members, program))
    servers.kill(members)
    servers.kill([("sequencer", index) for role, index in members if role == "controller"])
    servers.start(members)


def make_ready(trial):
    servers = trial.servers
    start_with_readers(trial)
    with trial.fault("every server goes forward at once", outage=True):
        restart(servers, servers.servers, NEW)
        succeeds(trial, "wait-healthy")


def finish_the_upgrade(trial):
    servers = trial.servers
    with trial.fault("the upgrade is finished", outage=True):
        restart(servers, [each for each in servers.servers if not servers.runs(each, NEW)], NEW)
        succeeds(trial, "wait-healthy")
        succeeds(trial, "upgrade", "finalize")
    differing = [log.stem for log in servers.logs.glob("replica-*.log") if "fingerprints=differ" in log.read_text()]
    trial.expect("releasesAgree", not differing, f"these saw another fingerprint than their own: {differing}")


def finalize_without(trial, deaf, cut_off):
    """Both replicas answer the operator. `deaf` hears no replica, and logs compact batches in its old view. `cut_off` hears nobody."""
    servers = trial.servers
    for index in (deaf, cut_off):
        lab.cut(replica_ports(index), replica_ports(*range(5)))
    lab.cut(replica_ports(cut_off), sequencer_ports(0, 1))
    latest, finalize = latest_version_of(NEW), servers.spawn("upgrade", "finalize")
    has_begun = lab.within(30, lambda: json.loads(servers.cli("upgrade", "status", "--json").stdout or "{}").get("cluster_version") == latest)
    lab.need(has_begun, "finalize did not begin")
    time.sleep(2)
    finalize.kill()


def finalize_cut_short(trial):
    """The power fails while the slow disks write the new version. Whichever replica can then goes back to the old release."""
    servers, dice = trial.servers, trial.dice
    make_ready(trial)
    with trial.fault("a power cut during finalize, and a roll-back", outage=True):
        for index in range(5):
            servers.slow_disk(index, dice.choice((0, 0.02, 0.04)))
        deaf = dice.sample(servers.roles()[1], dice.choice((0, 1, 2)))
        if deaf:
            lab.cut(replica_ports(*deaf), replica_ports(*range(5)))
        finalize = servers.spawn("upgrade", "finalize")
        end = time.monotonic() + 30
        while not any(map(has_new_format, servers.disks)):  # No pause, or every disk would have it by then.
            lab.need(time.monotonic() < end, "finalize did not begin")
        time.sleep(dice.choice((0, 0, 0.02)))
        for replica in servers.replicas:
            servers.processes[replica].kill()
        servers.cut_power()
        finalize.kill()
        servers.heal()
        for index in range(5):
            servers.slow_disk(index, 0)
        new = [each for each in servers.replicas if has_new_format(servers.disks[each[1]])]
        print("the new format is on", new, flush=True)
        servers.installed = dict.fromkeys(new, NEW)
        late = dice.sample(new, dice.randint(0, len(new)))
        servers.start([each for each in servers.servers if each not in late])
        time.sleep(4)
        servers.start(late)
        time.sleep(4)
        print(servers.cli("upgrade", "status").stdout, flush=True)
        restart(servers, [each for each in servers.replicas if each not in new], NEW)
    finish_the_upgrade(trial)
    strike_at_random(trial)


def has_new_format(disk):
    def format_of(file):
        with file.open("rb") as journal:
            return journal.read(17)[16:]
    return any(format_of(file) == bytes([14]) for file in disk.glob("journal-*"))


def finalize_missed(trial):
    """Two replicas miss it. One goes back to the old release, and the group then depends on the other."""
    servers, dice = trial.servers, trial.dice
    make_ready(trial)
    deaf, cut_off = dice.sample(servers.roles()[1], 2)
    with trial.fault("two replicas miss finalize, and one of them goes back", outage=True):
        finalize_without(trial, deaf, cut_off)
        servers.kill([("replica", cut_off)])
        servers.heal()
        lab.cut(replica_ports(deaf, cut_off), replica_ports(*range(5)))
        restart(servers, [("replica", cut_off)], servers.old)
        time.sleep(3)  # It logs compact batches too, which it cannot read.
        leader = ("replica", servers.leader())
        servers.kill([leader])
        servers.heal()
        time.sleep(4)
        servers.start([leader])
    for program in (servers.old, NEW, servers.old):
        with trial.fault("the frontends and the sequencer that stamps change their release", outage=True):
            restart(servers, [("controller", servers.stamper()), dice.choice(servers.proxies)], program)
            time.sleep(1)
            servers.cli(dice.choice(("handover", "failover")))
        strike_at_random(trial)
    with trial.fault("a power cut", outage=True):
        servers.cut_power()
        servers.installed["replica", cut_off] = NEW  # Every disk is needed now.
        servers.start(servers.servers)
        succeeds(trial, "backup", lab.FOLDER / "backup")
        succeeds(trial, "check-backup", lab.FOLDER / "backup")
    finish_the_upgrade(trial)


def finalize_into_lanes(trial):
    """The state is large enough for lanes, so they begin with the new version. Two replicas miss that slot."""
    servers, record = trial.servers, start_acquiring(trial)
    lab.need(lab.within(120, lambda: time.sleep(1) or record.read_text().count('"done"') > LARGE), "the state stayed small")
    with trial.fault("every server goes forward at once", outage=True):
        restart(servers, servers.servers, NEW)
        succeeds(trial, "wait-healthy")
    with trial.fault("two replicas miss finalize, and the leader dies", outage=True):
        finalize_without(trial, *trial.dice.sample(servers.roles()[1], 2))
        servers.kill([("replica", servers.leader())])
        servers.heal()
        time.sleep(4)
        servers.start_missing()
    strike_at_random(trial)
    with trial.fault("a power cut, after which one disk is empty", outage=True):
        succeeds(trial, "wait-healthy")
        servers.cut_power()
        servers.swap_disk(trial.dice.randrange(5))
        servers.start(servers.servers)
        succeeds(trial, "backup", lab.FOLDER / "backup")
    finish_the_upgrade(trial)


def finalize_lost(trial):
    """Only the two disks that missed it are left, and one has a cordon in a compact batch. A backup that has it is restored later."""
    servers, dice, backup = trial.servers, trial.dice, lab.FOLDER / "backup"
    make_ready(trial)
    deaf, cut_off = dice.sample(servers.roles()[1], 2)
    with trial.span("loss"):
        finalize_without(trial, deaf, cut_off)
        succeeds(trial, "cordon", "bad-machine")
        succeeds(trial, "backup", backup)
        servers.cut_power()
        servers.heal()
        is_logged = any(b"bad-machine" in file.read_bytes() for file in servers.disks[deaf].glob("journal-*"))
        print(f"the cordon is logged: {is_logged}; new formats:", [has_new_format(disk) for disk in servers.disks], deaf, flush=True)
        for index in {*range(5)} - {deaf, cut_off}:
            servers.swap_disk(index)
        servers.start(servers.servers)
        if not trial.expect("lossIsAccepted", servers.accept_loss(), "accept-loss did not go ahead in a minute"):
            trial.abandon()
    trial.demand_service(after_loss=True)
    trial.expect("nothingLost", not is_logged or '"cordon' in servers.must("get", "bad-machine", "--json"), "the cordon is lost")
    print(servers.cli("upgrade", "status").stdout, flush=True)
    finish_the_upgrade(trial)
    with trial.span("loss"):
        servers.cut_power()
        move_keys_away(servers)
        for disk in servers.disks:
            disk.rename(lab.FOLDER / f"lost-{disk.name}")
        servers.must("restore", backup)
        servers.start(servers.servers)
        servers.end_first_wait()
    trial.expect("backupIsWhole", '"cordon' in servers.must("get", "bad-machine", "--json"), "the backup lacks the cordon")
    replace_clients(trial)
