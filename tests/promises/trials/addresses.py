"""Replicas that come back at other IP addresses, with their own disks or with copies."""
import time


def expect_health(trial):
    trial.expect("becomesHealthy", trial.servers.cli("wait-healthy").returncode == 0, "wait-healthy did not return in 20 s")


def moved_replicas(trial):
    def return_elsewhere(replicas):
        servers.kill(replicas)
        servers.move(replicas)
        servers.start(replicas)

    servers = trial.servers
    trial.start_clients()
    first, others, _, _ = servers.roles()
    leader, *followers = (("replica", index) for index in (first, *others))
    with trial.fault("the leader returns at another address", "goesOn"):
        return_elsewhere([leader])
    expect_health(trial)
    with trial.fault("two followers return at other addresses", "goesOn", outage=True):
        return_elsewhere(followers[:2])
    expect_health(trial)
    with trial.fault("only the three that moved are left", "goesOn", outage=True):
        servers.kill(followers[2:])
        time.sleep(3)
    with trial.fault("two of those die, and the two that missed their writes return elsewhere", outage=True):
        servers.kill(followers[:2])
        with trial.span("demand", name="silentWithoutMajority"):
            return_elsewhere(followers[2:])
            time.sleep(6)
        servers.start(followers[:2])
    expect_health(trial)
    run_copies_elsewhere(trial)


def run_copies_elsewhere(trial):
    """The copies lack saved writes, so any answer of theirs would be a second cluster's."""
    servers = trial.servers
    with trial.fault("a power cut, in which all disks are copied", outage=True):
        servers.cut_power()
        copies = [servers.copy_disk(index) for index in range(5)]
        servers.start(servers.servers)
    expect_health(trial)
    with trial.fault("the copies run at other addresses, and then the disks themselves move in there", outage=True):
        servers.cut_power()  # A sequencer that remembered the later sessions would stop the copies by itself.
        servers.move(servers.replicas)
        disks = [servers.swap_disk(*each) for each in enumerate(copies)]
        with trial.span("demand", name="silentWithoutMajority"):
            servers.start(servers.servers)
            time.sleep(8)
            status = servers.cli("status")
        trial.expect("disksMoveIn", status.returncode == 3 and "move-in" in status.stdout, f"status said: {status.stdout[:600]}")
        servers.kill(servers.replicas)
        for index, disk in enumerate(disks):
            servers.swap_disk(index, disk)
        servers.start(servers.replicas)
        time.sleep(3)
        for index in range(5):
            run = servers.cli("move-in", index)
            trial.expect("disksMoveIn", run.returncode == 0, f"move-in {index} said: {run.stderr}")
    expect_health(trial)
