"""Clients that leave hundreds of leases to keep-alives, and keep dropping some and taking others."""
import contextlib
import signal
import subprocess
import time

import lab
from clients import PYTHON
from releases import NEW
from servers import AUDIT
from trials.disks import slow_all_disks
from trials.mixtures import strike_at_random
from trials.upgrades import Upgrade


def keep_alives(trial):
    trial.start_clients()
    trial.clients.add_keepers()
    time.sleep(6)
    for _ in range(4):
        strike_at_random(trial)
        time.sleep(3)


@contextlib.contextmanager
def large_holdings(trial, check="largeHoldersStaySafe"):
    """One client of each library holds 100,000 leases of 5 s, and counts those that were ever in doubt. Gives the size and the prefixes."""
    count, holders = 100_000, {}
    trial.start_clients()
    for library, words in {"C++": [lab.BINARY.with_name("large_holder"), count, 5, 0],
                           "Go": [lab.BINARY.with_name("audit-go-costs"), "hold", count, "5s", 0],
                           "Python": [*PYTHON, lab.ROOT / "tests/micro/client_costs.py", "hold", count, 5, 0]}.items():
        holders[library] = trial.clients.spawn(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        lab.need(holders[library].stdout.readline().startswith("ready"), f"the holder in {library} got no leases")
    yield count, {library: f"{'costs' if library == 'Go' else 'large'}/{holder.pid}/" for library, holder in holders.items()}
    for library, holder in holders.items():
        said = holder.communicate()[0]
        print(library, said, flush=True)
        trial.expect(check, f"\n0 of {count} were ever in doubt" in said, f"{library}: {said}")


def large_holders(trial):
    servers = trial.servers
    with large_holdings(trial):
        replicas = [("replica", index) for index in range(5)]
        for _ in range(2):
            with trial.fault("all replicas pause for 1 s", outage=True):
                servers.send(replicas, signal.SIGSTOP)
                time.sleep(1)
                servers.send(replicas, signal.SIGCONT)
            time.sleep(4)
        for role in ("replica", "sequencer"):
            leader, _, stamping, _ = servers.roles()
            with trial.fault(f"the leading {role} is killed"):
                servers.kill([(role, leader if role == "replica" else stamping)])
                time.sleep(4)
            servers.start_missing()


def overload(trial, name, *words):
    with trial.fault(name):
        code = trial.clients.spawn(words).wait()
    trial.expect("loadsRun", code == 0, f"{name}: the load exited {code}; see clients.log")


def flood(trial, hosts, urgent):
    name = f"a flood of {'urgent' if urgent else 'ordinary'} reads from {hosts} addresses"
    overload(trial, name, AUDIT, "flood", trial.servers.config, hosts, int(urgent))


def large_holders_flooded(trial):
    """The floods and the bursts of `steady`. In its slowed group, the flood from 32 addresses is a trial of known.py."""
    config = trial.servers.config
    with large_holdings(trial):
        slow_all_disks(trial, 0.004)
        flood(trial, 1, urgent=False)
        flood(trial, 1, urgent=True)
        if trial.servers.layout != "slowed":
            flood(trial, 32, urgent=True)
        overload(trial, "bursts of six times the load", lab.BINARY, "bench", lab.ROOT / "tests/audit/bursts.toml", "--config", config)


def keep_alives_upgraded(trial):
    """The keepers' groups begin on the previous release."""
    upgrade = Upgrade(trial, kills=True)
    trial.clients.add_keepers()
    with upgrade.stage("every server is rolled forward"):
        upgrade.roll(NEW)
    upgrade.finalize()
    strike_at_random(trial)
    time.sleep(6)
