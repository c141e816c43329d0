"""D36, D38: a recovery goes ahead, and waits out the longest TTL, wherever that was set."""
import os
import signal
import subprocess
import sys

from lab import FOLDER, last_line, need, shell, tidelock, verdict, within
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
    verdict("YOU RUN" in away and "no TTL was above 1h" in beside, f"away from the record {away} Beside it {beside}")


def edited_after_init() -> None:
    """The record has the value that `init` saw, and the cluster began with a higher one."""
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
    verdict("no TTL was above 1h" in said, last_line(said))


def read_only() -> None:
    """A record that cannot be written stops a raise. With no record, the operator's word is enough."""
    site = Site(max_ttl="1m")
    home, words = site.replicas[0], ("set-limit", "max_ttl", "1h")
    for machine in (home, site.desk):
        shell(f"mount --bind {machine.folder} {machine.folder} && mount -o remount,ro,bind {machine.folder}")
    beside = home.cli(*words, "--record-is-gone").returncode
    shell(f"umount {home.folder} && rm {home.folder}/cluster.longest-ttl")
    warned = within(15, lambda: "CLUSTERS BEFORE IT" in site.desk.cli(*words).stderr)
    run = site.desk.persist(*words, "--record-is-gone")
    verdict(beside != 0 and warned and "it was 1m" in run.stdout,
            f"beside the record: exit {beside}; the refusal names predecessors: {warned}; with the word: {last_line(run.stderr or run.stdout)}")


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


def site_without_record() -> Site:
    """As release 0.3.0 leaves one."""
    site = Site(max_ttl="2s")
    (site.replicas[0].folder / "cluster.longest-ttl").unlink()
    return site


def refused_raise() -> None:
    """One operator's raise is refused. Another then makes it, on the same true word."""
    site = site_without_record()
    words = ("set-limit", "max_ttl", "1h", "--record-is-gone")
    site.desk.must("backup", FOLDER / "backup")
    site.replicas[2].stop(signal.SIGTERM)
    need(within(30, lambda: "First bring back" in site.desk.cli(*words).stderr), "the raise was not refused")
    site.replicas[2].start()
    site.desk.must("wait-healthy")
    Machine().copy_from(site.desk).must(*words)
    for machine in site.servers():
        machine.lose_power()
    shell(f"rm {site.desk.folder}/*.key {site.desk.config}")
    said = site.desk.must("restore", FOLDER / "backup")
    verdict("YOU RUN" in said, last_line(said))


def start_over(record_is_at_home: bool) -> None:
    """New keys are made in the folder of `init`, after a raise on another machine."""
    site = site_without_record()
    home, words = site.replicas[0], ("set-limit", "max_ttl", "1h", "--record-is-gone")
    site.desk.must(*words)
    if record_is_at_home:
        (site.desk.folder / "cluster.longest-ttl").unlink()
        home.must(*words)
    for machine in site.servers():
        machine.lose_power()
    shell(f"rm {home.folder}/*.key {home.config}")
    run = home.cli("init")
    (home.folder / "cluster.key.max-ttl-ms").unlink()
    code = home.cli("init").returncode
    why = "leases of up to 1h" if record_is_at_home else "no valid cluster.longest-ttl"
    verdict(run.returncode == 2 and why in run.stderr and code == 0,
            f"init exited {run.returncode} {last_line(run.stderr)}; on the operator's word, {code}")


def start_over_at_the_desk() -> None:
    """New keys are made where the raise made the record, in a folder that had only copies of the old ones."""
    site = site_without_record()
    site.desk.must("set-limit", "max_ttl", "1h", "--record-is-gone")
    shell(f"rm {site.desk.folder}/*.key {site.desk.config}")
    runs = [site.desk.cli("up", seconds=15)]
    left = site.desk.config.exists()
    runs.append(site.desk.cli("init"))
    verdict(not left and all("leases of up to 1h" in run.stderr for run in runs),
            f"up and init exited {[run.returncode for run in runs]}; up left a configuration: {left}")


def start_over_at_a_replica(has_stale_record: bool) -> None:
    """New keys are made on a machine that had only made its own disk, after a raise on the machine of `init`."""
    other = Machine()
    if has_stale_record:
        other.must("init", "--first")
        shell(f"cd {other.folder} && rm -r *.key *.toml replica-*")
    home = Machine()
    home.must("init", "--first")
    other.copy_from(home).must("init", "--replica", 1)
    up = home.spawn("up")
    home.must("wait-healthy")
    home.must("set-limit", "max_ttl", "1h")
    up.terminate()
    up.wait()
    shell(f"cd {other.folder} && rm -r *.key replica-*")
    run = other.cli("init")
    (other.folder / "cluster.key.max-ttl-ms").unlink(missing_ok=True)
    code = other.cli("init").returncode
    verdict("no valid cluster.longest-ttl" in run.stderr and code == 0,
            f"init exited {run.returncode} {last_line(run.stderr)}; on the operator's word, {code}")


def edited_for_the_backup() -> None:
    """The file of the backup command has a max_ttl that the cluster never had, and so no record knows."""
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
    verdict('"max_ttl_ms":600000,' in limits, limits)


def lost_raise() -> None:
    """A record is made after a raise was lost. A backup that has the raise can still be restored elsewhere."""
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
    shell(f"cp -a {FOLDER}/image/. {survivor.data} && rm {home.folder}/cluster.longest-ttl")
    keep_only(survivor, site)
    site.accept_loss()
    site.desk.must("shorten-wait", "--longest-ttl", "2s")
    record = site.desk.folder / "cluster.longest-ttl"
    need(within(40, lambda: site.desk.must("set-limit", "max_leases", 5000, "--record-is-gone") and record.exists()), "no record")
    site.desk.must("backup", FOLDER / "later")
    for machine in site.servers():
        machine.lose_power()
    elsewhere.must("restore", FOLDER / "raised")
    need('"1h"' in elsewhere.config.read_text(), "that cluster allows no long lease")
    shell(f"rm {site.desk.folder}/*.key {site.desk.config}")
    said = site.desk.must("restore", FOLDER / "later")
    verdict("YOU RUN" in said or "above 1h" in said, last_line(said))


def record_during_the_wait() -> None:
    """A cluster that was restored away from the record still waits out leases that its log knows nothing of."""
    site, new = Site(max_ttl="2s"), Machine()
    site.desk.must("backup", FOLDER / "backup")
    for machine in site.servers():
        machine.lose_power()
    new.must("restore", FOLDER / "backup")
    up = new.spawn("up")
    new.must("shorten-wait", "--longest-ttl", "1h")
    new.must("set-limit", "max_leases", 5000, "--record-is-gone")
    up.terminate()
    up.wait()
    shell(f"cd {new.folder} && rm -r *.key *.toml replica-* && find {new.memory} -mindepth 1 -delete")
    run = new.cli("init")
    verdict("no valid cluster.longest-ttl" in run.stderr, f"init exited {run.returncode} {last_line(run.stderr)}")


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


{"refused-raise": refused_raise, "start-over": lambda: start_over(False), "start-over-beside-record": lambda: start_over(True),
 "start-over-at-the-desk": start_over_at_the_desk, "record-during-the-wait": record_during_the_wait,
 "start-over-at-a-replica": lambda: start_over_at_a_replica(False), "stale-record": lambda: start_over_at_a_replica(True),
 "edited-for-the-backup": edited_for_the_backup, "lost-raise": lost_raise,
 "shared-key-folder": shared_key_folder,
 "kept-limit": kept_limit, "stopped-backup": stopped_backup,
 "many-closed-ports": many_closed_ports, "long-names": long_names, "removed-disk": removed_disk,
 "edited-after-init": edited_after_init, "read-only": read_only}[sys.argv[1]]()
