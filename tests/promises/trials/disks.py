"""Disks that hang, crawl or forget. Never more than two forget at once."""
import time

import lab
from servers import replica_ports
from trials.links import LASTING, stop_if_healthy


def hung_leader(trial):
    """Three verified replicas and both sequencers stay sound, and reach each other."""
    servers = trial.servers
    trial.start_clients()
    leader, (dead, unreached, *_), _, _ = servers.roles()
    with trial.fault("a follower is dead, the leader cannot reach another, and its disk hangs", "goesOn", outage=True):
        servers.kill([("replica", dead)])
        lab.cut(replica_ports(leader), replica_ports(unreached))
        time.sleep(2)
        servers.slow_disk(leader, LASTING)
        time.sleep(LASTING - 1)
        servers.slow_disk(leader, 0)


def hung_followers(trial):
    servers = trial.servers
    trial.start_clients()
    _, (third, _, *hung), _, _ = servers.roles()
    with trial.fault("two followers' disks hang", outage=True):
        for replica in hung:
            servers.slow_disk(replica, 22)
        thaw = time.monotonic() + 22
        time.sleep(8)
        stop_if_healthy(trial, third)
        for replica in hung:
            servers.slow_disk(replica, 0)
        time.sleep(max(0, thaw - time.monotonic()))


def newcomer_and_slow_disk(trial):
    servers = trial.servers
    trial.start_clients()
    _, (dead, replaced, slow, _), _, _ = servers.roles()
    with trial.fault("an empty replica joins three, of which one has a slow disk", "goesOn", outage=True):
        servers.kill([("replica", dead), ("replica", replaced)])
        servers.swap_disk(replaced)
        servers.slow_disk(slow, 0.25)
        time.sleep(3)
        servers.start([("replica", replaced)])
        time.sleep(LASTING)
        servers.slow_disk(slow, 0)


def slow_all_disks(trial, seconds):
    for replica in range(5):
        trial.servers.slow_disk(replica, seconds)


def very_slow_disks(trial):
    trial.start_clients()
    with trial.fault("every sync takes 6 s", outage=True):
        slow_all_disks(trial, 6)
        time.sleep(12)
        answered = trial.servers.cli("get", "anything", "--timeout", "40s", seconds=45).returncode in (0, 1)
        trial.expect("goesOn", answered, "a read was not answered in 40 s")
        slow_all_disks(trial, 0)
        time.sleep(6)


def power_cuts(trial):
    """To every server. One disk comes back empty and one as an old copy; then all come back as they were."""
    servers = trial.servers
    trial.start_clients()
    emptied, copied = trial.dice.sample(range(5), 2)
    with trial.fault("a replica stops for its disk to be copied", "goesOn"):
        servers.kill([("replica", copied)])
        copy = servers.copy_disk(copied)
        servers.start([("replica", copied)])
    for forgetful in (True, False):
        trial.expect("becomesHealthy", servers.cli("wait-healthy").returncode == 0, "wait-healthy did not return in 20 s")
        with trial.fault("a power cut", outage=True):
            servers.cut_power()
            if forgetful:
                servers.swap_disk(emptied)
                servers.swap_disk(copied, copy)
            time.sleep(3)
            servers.start(servers.servers)


def trusted_disks(trial):
    """After a power cut two disks are empty. Nothing is answered until the operator vouches for the rest, and then nothing is lost."""
    servers = trial.servers
    trial.start_clients()
    with trial.fault("a power cut, after which two disks are empty", outage=True):
        servers.cut_power()
        for replica in trial.dice.sample(range(5), 2):
            servers.swap_disk(replica)
        await_the_operator(trial)
        trial.expect("disksAreTrusted", servers.confirm("trust-disks"), "trust-disks did not go ahead in a minute")
    trial.expect("becomesHealthy", servers.cli("wait-healthy").returncode == 0, "wait-healthy did not return in 20 s")


def await_the_operator(trial):
    with trial.span("demand", name="silentWithoutMajority"):
        trial.servers.start(trial.servers.servers)
        time.sleep(8)
    status = trial.servers.cli("status")
    trial.expect("disksAreTrusted", status.returncode == 3 and "trust-disks" in status.stdout, f"status said: {status.stdout[:600]}")


def flip_a_byte(disk, dice):
    """In the segment that was written last, well before its last frames."""
    segments = [file for file in disk.glob("journal-*") if len(file.read_bytes().rstrip(b"\0")) > 100_000]
    file = max(segments, key=lambda each: each.stat().st_mtime_ns)
    data = file.read_bytes()
    salt = data[192:200]  # Each frame begins with it. A reused file has other frames after the last.
    at = dice.randrange(192, 192 + (data.rfind(salt) - 192) * 3 // 4)
    with file.open("r+b") as journal:
        journal.seek(at)
        journal.write(bytes([data[at] ^ 1]))


def repeated_damage(trial):
    """After each of four power cuts, every disk has a bad byte. From the second on, that is mostly in a log that was repaired."""
    servers = trial.servers
    trial.start_clients()
    for _ in range(4):
        with trial.fault("a power cut that damages every disk", outage=True):
            servers.cut_power()
            for disk in servers.disks:
                flip_a_byte(disk, trial.dice)
            servers.start(servers.servers)
        time.sleep(2)
    print("repairs:", sum(log.read_text().count("disk repaired") for log in servers.logs.glob("replica-*.log")), flush=True)
