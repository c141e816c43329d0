"""D36, D38: a recovery goes ahead, and waits out the longest TTL, wherever that was set."""
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from lab import BINARY, FOLDER, last_line, need, shell, tidelock, verdict, within
from released import program_of
from separate_files import Machine, Site


def keep_only(survivor: Machine, site: Site) -> None:
    for machine in site.servers():
        if machine is not survivor:
            machine.lose_power()
            machine.lose_disk()
    for machine in site.servers():
        machine.start()


def offer_at(machine: Machine) -> str:
    """What `accept-loss` says of the wait."""
    def offer() -> str:
        return "".join(line for line in machine.cli("accept-loss").stderr.splitlines() if "granted until" in line)
    return str(within(40, offer))


def long_names() -> None:
    """No datagram holds the list of these members."""
    site = Site(replicas=5)
    names = {machine: f"m{number}" + f".{'x' * 55}" * 4 for number, machine in enumerate(site.servers())}
    (FOLDER / "hosts").write_text("".join(f"{machine.host} {name}\n" for machine, name in names.items()))
    shell(f"mount --bind {FOLDER}/hosts /etc/hosts")
    site.desk.must("acquire", "printer")
    for machine, name in names.items():
        site.desk.edit(f'"{machine.host}:', f'"{name}:')
    for machine in site.servers():
        machine.stop(signal.SIGTERM)
        machine.copy_from(site.desk)
    keep_only(site.replicas[0], site)
    site.accept_loss()
    serves = within(30, lambda: site.desk.cli("status").returncode == 0)
    verdict(serves, f"the cluster serves after the loss: {serves}")


def removed_disk() -> None:
    """The disk that is left is verified, but its replica was removed before the raise."""
    site = Site(replicas=5, max_ttl="2s")
    home, removed = site.replicas[0], site.replicas[4]
    site.desk.must("acquire", "printer", "--ttl", "1s")
    removed.stop(signal.SIGTERM)
    site.desk.must("remove-replica", 4)
    home.must("set-limit", "max_ttl", "1h")
    keep_only(removed, site)
    away, beside = offer_at(removed), offer_at(home)
    verdict("YOU RUN" in away and "YOU RUN" in beside and "known here is 1h," in beside,
            f"at the removed replica {away} Where max_ttl was raised {beside}")


def edited_after_init() -> None:
    """The keys have the value that `init` saw, and the cluster began with a higher one."""
    home = Machine()
    home.must("init", "--first")
    first_text = home.config.read_text()
    home.config.write_text(first_text + '[limits]\nmax_ttl = "1h"\n')
    up = home.spawn("up")
    home.must("wait-healthy")
    home.must("backup", FOLDER / "backup")
    up.terminate()
    up.wait()
    shell(f"cd {home.folder} && rm -r *.key replica-* && find {home.memory} -mindepth 1 -delete")
    home.config.write_text(first_text)
    said = home.must("restore", FOLDER / "backup")
    verdict("YOU RUN" in said and "known here is 1h," in said, last_line(said))


def read_only() -> None:
    """A raise needs no file beside the cluster key."""
    site = Site(max_ttl="1m")
    shell(f"mount --bind {site.desk.folder} {site.desk.folder} && mount -o remount,ro,bind {site.desk.folder}")
    run = site.desk.persist("set-limit", "max_ttl", "1h")
    verdict("it was 1m" in run.stdout, last_line(run.stderr or run.stdout))


def many_closed_ports() -> None:
    """Linux limits its reports of closed ports, except on loopback. So the old cluster has a network of its own."""
    box = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo && exec sleep 300"], stdout=subprocess.PIPE)
    need(box.stdout and box.stdout.readline(), "no second network")
    inside = f"nsenter -t {box.pid} -n"
    shell(f"ip link add near type veth peer name far netns {box.pid} && ip addr add 10.9.0.1/24 dev near && ip link set near up")
    shell(f"{inside} sh -c 'ip addr add 10.9.0.2/24 dev far && ip link set far up && ip link set lo up'")

    class Far(Machine):
        def command(self, *words: object) -> list[str]:
            return inside.split() + super().command(*words)
    old = Far()
    text = 'cluster_id = "site"\ncluster_key = "cluster.key"\nclient_key = "client.key"\n'
    text += "".join(f'[[replicas]]\naddress = "10.9.0.2:740{index}"\ndata = "data/{index}"\n' for index in range(5))
    text += "".join(f'[[sequencers]]\nclient_address = "10.9.0.2:750{index}"\npeer_address = "10.9.0.2:760{index}"\n' for index in range(3))
    old.config.write_text(text)
    old.must("init", "--first")
    up = old.spawn("up")
    old.must("wait-healthy")
    old.must("backup", FOLDER / "backup")
    up.terminate()
    up.wait()
    run = Machine().cli("restore", FOLDER / "backup")
    verdict(run.returncode == 0, f"restore exited {run.returncode} {last_line(run.stderr)}")


def clear_for_up(machine: Machine) -> None:
    """Deletes its keys, and gives each replica a directory there, so that `up` can run them all."""
    shell(f"rm {machine.folder}/*.key")
    machine.config.write_text(re.sub(r'(\d+):7400"\ndata = "data"', r'\1:7400"\ndata = "data-\1"', machine.config.read_text()))


def has_no_rival(first: tidelock.Lease, machine: Machine) -> None:
    """All that the machine can read says 2 s, which a recovery would have waited out within 11 s."""
    client = need(within(30, lambda: (machine.folder / "client.key").exists() and tidelock.Client(machine.config)), "no client key")
    need(within(30, lambda: machine.cli("get", "printer").returncode == 0), "the new cluster does not serve")
    second = within(14, lambda: client.acquire("printer", ttl=2))
    verdict(first.safe and not second, f"the first holder is safe: {first.safe}; there is a second: {bool(second)}")


def raised_at_the_desk(site: Site, program: Path = BINARY, *flags: str) -> tidelock.Lease:
    """Gives a long lease. Then every server loses its power and its disk."""
    Machine(program=program).copy_from(site.desk).must("set-limit", "max_ttl", "1h", *flags)
    first = tidelock.Client(site.desk.config).acquire("printer", ttl=3600)
    for machine in site.servers():
        machine.lose_power()
        machine.lose_disk()
    return first


def start_over(place: str) -> None:
    """New keys are made where `init` ran, where only a disk was made, or where the old keys had been copied."""
    site = Site(max_ttl="2s")
    first = raised_at_the_desk(site)
    machine = {"home": site.replicas[0], "replica": site.replicas[1], "desk": site.desk}[place]
    clear_for_up(machine)
    machine.must("init")
    machine.spawn("up")
    has_no_rival(first, machine)


def second_set_rolled_back() -> None:
    """Release 0.4.0 replays the start of a log that had no founder, and so keeps the first key ended and the wait."""
    released = program_of("0.4.0")
    site = Site(max_ttl="2s", program=released)  # Disks under this release's keys would be of version 4.
    for machine in site.servers():
        machine.lose_power()
    for machine in [*site.servers(), site.desk]:
        machine.program = BINARY
    for machine in site.replicas:
        machine.lose_disk()
        shell(f"rm {machine.folder}/*.disks-of-*")
        machine.must("init", "--replica", machine.index)
    for machine in site.servers():
        machine.start()
    site.desk.must("write-principal-key", "default", site.desk.folder / "second.key")
    for machine in site.servers():
        machine.stop()
        machine.program = released
    for machine in site.servers():
        machine.start()
    site.desk.must("get", "printer", "--timeout", "20s", "--key", site.desk.folder / "second.key")
    first = site.desk.cli("get", "printer").stderr
    wait = site.desk.cli("acquire", "printer", "--ttl", "1s", "--key", site.desk.folder / "second.key").stderr
    verdict("was revoked" in first and re.search(r"grants nothing.* \d{8,} m?s", wait), f"{last_line(first)}; {last_line(wait)}")


def earlier_record() -> None:
    """Release 0.4.0 made the cluster and its record of the longest TTL, and its command passes that record by."""
    released = program_of("0.4.0")
    site = Site(max_ttl="2s", program=released)
    home = site.replicas[0]
    site.desk.must("backup", FOLDER / "backup")
    first = raised_at_the_desk(site, released, "--record-is-gone")
    need((home.folder / "cluster.longest-ttl").exists(), "there is no record")
    clear_for_up(home)
    home.program = BINARY
    home.must("restore", FOLDER / "backup")
    home.spawn("up")
    has_no_rival(first, home)


def edited_for_the_backup() -> None:
    """The file of the backup command has a max_ttl that the cluster never had. The new file's counts."""
    home, new = Machine(), Machine()
    home.must("init", "--first")
    text = home.config.read_text()
    up = home.spawn("up")
    home.must("wait-healthy")
    home.config.write_text(text + '[limits]\nmax_ttl = "1h"\n')
    home.must("backup", FOLDER / "backup")
    up.terminate()
    up.wait()
    new.config.write_text(text + '[limits]\nmax_ttl = "2h"\n')
    new.must("restore", FOLDER / "backup")
    new.spawn("up")
    limits = str(need(within(30, lambda: (run := new.cli("limits", "--json")).returncode == 0 and run.stdout), "no limits"))
    verdict('"max_ttl_ms":7200000,' in limits, limits)


def lost_raise() -> None:
    """A raise is lost, but a backup that has it is restored elsewhere. Then a later backup, which lacks it, is restored."""
    site, elsewhere = Site(max_ttl="2s"), Machine()
    home, survivor = site.replicas[0], site.replicas[2]
    survivor.stop(signal.SIGTERM)
    shell(f"cp -a {survivor.data} {FOLDER}/image")
    survivor.start()
    site.desk.must("wait-healthy")
    home.must("set-limit", "max_ttl", "1h")
    site.desk.must("backup", FOLDER / "raised")
    survivor.lose_power()
    survivor.lose_disk()
    shell(f"cp -a {FOLDER}/image/. {survivor.data}")
    keep_only(survivor, site)
    site.accept_loss()
    site.desk.must("shorten-wait", "--longest-ttl", "2s")
    # Release 0.4.0 now makes a record of the longest TTL, on a word that is true.
    (home.folder / "cluster.longest-ttl").unlink(missing_ok=True)
    site.desk.program, record = program_of("0.4.0"), site.desk.folder / "cluster.longest-ttl"
    need(within(40, lambda: site.desk.must("set-limit", "max_leases", 5000, "--record-is-gone") and record.exists()), "no record")
    site.desk.program = BINARY
    site.desk.must("backup", FOLDER / "later")
    for machine in site.servers():
        machine.lose_power()
    elsewhere.must("restore", FOLDER / "raised")
    up = elsewhere.spawn("up")
    need(within(30, lambda: (elsewhere.folder / "client.key").exists()), "no client key")
    elsewhere.must("shorten-wait", "--longest-ttl", "2s")
    holder = tidelock.Client(elsewhere.config)
    first = need(within(30, lambda: holder.acquire("printer", ttl=3600)), "that cluster grants no long lease")
    up.terminate()
    up.wait()
    clear_for_up(site.desk)
    site.desk.must("restore", FOLDER / "later")
    site.desk.spawn("up")
    has_no_rival(first, site.desk)


def shared_key_folder() -> None:
    """Replicas with their own configurations and one key make their disks at the same time."""
    failed = 0
    for _ in range(10):
        home = Machine()
        home.must("init", "--first")
        keys, machines = Machine().copy_from(home), [Machine() for _ in range(4)]
        for machine in machines:
            machine.config.write_text(home.config.read_text().replace('"cluster.key"', f'"{keys.folder}/cluster.key"'))
        runs = [machine.spawn("init", "--replica", index + 1) for index, machine in enumerate(machines)]
        failed += sum(run.wait() != 0 for run in runs)
        shell(f"rm -r {' '.join(str(machine.folder) for machine in [home, *machines])}")
    verdict(failed == 0, f"{failed} of 40 failed")


def kept_limit() -> None:
    """The file has a limit's old default, and `set-limit` has given it the new one."""
    home = Machine()
    home.must("init", "--first")
    text = home.config.read_text() + "[limits]\nmax_leases = 3000000\n"
    home.config.write_text(text)
    up = home.spawn("up")
    home.must("wait-healthy")
    home.must("set-limit", "max_leases", 25000000)
    home.must("backup", FOLDER / "backup")
    up.terminate()
    up.wait()
    new = Machine()
    new.config.write_text(text)
    new.must("restore", FOLDER / "backup")
    new.spawn("up")
    limits = str(need(within(30, lambda: (run := new.cli("limits", "--json")).returncode == 0 and run.stdout), "no limits"))
    verdict('"max_leases":25000000,' in limits, limits)


def stopped_backup() -> None:
    """N61: a backup that gets SIGTERM leaves no file."""
    site = Site()
    client = tidelock.Client(site.desk.config)
    lease = client.acquire("printer", ttl=600)
    lease.acquire_gang([os.urandom(50).hex() for _ in range(8000)])  # Their copy takes seconds.
    backup = site.desk.spawn("backup", FOLDER / "backup", "--rate", 0.1)
    need(within(30, lambda: list(FOLDER.glob("backup.draft*"))), "no draft")
    backup.terminate()
    code, left = backup.wait(), list(FOLDER.glob("backup*"))
    verdict(code == -signal.SIGTERM and not left, f"backup exited {code}, and left {left}")


{"start-over": lambda: start_over("home"), "start-over-at-the-desk": lambda: start_over("desk"),
 "start-over-at-a-replica": lambda: start_over("replica"), "earlier-record": earlier_record,
 "second-set-rolled-back": second_set_rolled_back,
 "edited-for-the-backup": edited_for_the_backup, "lost-raise": lost_raise,
 "shared-key-folder": shared_key_folder,
 "kept-limit": kept_limit, "stopped-backup": stopped_backup,
 "many-closed-ports": many_closed_ports, "long-names": long_names, "removed-disk": removed_disk,
 "edited-after-init": edited_after_init, "read-only": read_only}[sys.argv[1]]()
