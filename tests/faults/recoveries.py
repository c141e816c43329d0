"""D36, D38: a recovery goes ahead, and waits out the longest TTL, wherever that was set."""
import signal
import sys

from lab import FOLDER, last_line, shell, verdict, within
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


{"long-names": long_names, "removed-disk": removed_disk, "edited-after-init": edited_after_init, "read-only": read_only}[sys.argv[1]]()
