"""Every interface makes the calls of cluster version 4 too, beside the bench's load, which puts the lanes on their threads."""
import contextlib
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from clients import FRONTS, GO_RUNNER, NUMBERS, PYTHON, RECORDER, expect_every_call
from fleet import Fleet
from gateways import PORTS
from load import Load
from servers import AUDIT, lose
from trials.callers import open_gateways
from trials.disks import slow_all_disks
from trials.mixtures import strike_at_random

SWAPPERS = ("python", "http", "etcd-json", "etcd-grpc")


class Unhealthy(Exception):
    pass


class Fronts:
    """Until they are left alone, an etcd front is killed, drained or paused every few seconds."""

    def __init__(self, trial):
        self.trial, self.processes, self.calm = trial, {}, threading.Event()
        self.dice = random.Random(trial.dice.random())
        for port in FRONTS:
            self.start(port)
        self.harasser = trial.repeat(self.harass, self.calm)

    def start(self, port):
        self.processes[port] = self.trial.clients.spawn([lab.BINARY, "etcd", "--space", "audit", "--threads", 1, "--listen", f"127.0.0.1:{port}",
                                                         "--key", self.trial.servers.folder / "client.key"])

    def harass(self):
        time.sleep(self.dice.uniform(2, 5))
        port, number = self.dice.choice(FRONTS), self.dice.choice((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP))
        self.processes[port].send_signal(number)
        if number == signal.SIGSTOP:
            time.sleep(self.dice.uniform(0.1, 3))
            self.processes[port].send_signal(signal.SIGCONT)
        else:
            self.processes[port].wait()
            self.start(port)

    def leave_alone(self):
        self.calm.set()
        self.harasser.join()


@contextlib.contextmanager
def under_load(trial, schedulers=False):
    servers, seed, records = trial.servers, trial.dice.randrange(1 << 30), "put put_refused record_read"
    servers.must("add-space", "audit", "--max-bytes", 8 << 20)
    trial.start_clients()
    clients, (gateways, close_gateways), fronts = trial.clients, open_gateways(trial), Fronts(trial)
    authors = {clients.record("cc-swapper", [AUDIT, "record"], "--records", "--successors", "--seed", seed): f"{records} record_change",
               clients.record("go-swapper", [GO_RUNNER, "swap"], seed): f"{records} record_change pair_read pool"}
    for kind, more in zip(SWAPPERS, ("record_change pool gave_up anchor_deleted", "pool", "anchor_read belief", "record_change anchor_read")):
        authors[clients.record(f"{kind}-swapper", [*PYTHON, RECORDER / "swapper.py", kind], seed)] = f"{records} pair_read {more}"
    java = f"java-{next(NUMBERS)}"
    jvm = clients.spawn(["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-cp",
                         f"{lab.BINARY.parent}/audit-java:{lab.BINARY.parent}/audit-java/*", "Runner",
                         f"http://127.0.0.1:{PORTS[0]}", servers.config, trial.history, java], stdin=subprocess.PIPE)
    load = Load(trial)
    fleet = schedulers and Fleet(trial, gateways)
    with contextlib.suppress(Unhealthy):
        yield
    if fleet:
        fleet.stop()
    load.judge()
    fronts.leave_alone()
    close_gateways()
    jvm.stdin.close()
    clients.stop_recorders(authors)
    trial.expect("clientsExit", jvm.wait(60) == 0, f"{java} ended with {jvm.returncode}")
    expect_every_call(trial, authors | {java: f"{records} pair_read belief"})
    with servers.client() as client:
        trial.expect("anchorsExpire", lab.within(45, lambda: not client.space("audit").list("anchor/").records),
                     "anchors that nobody keeps had not expired after 45 s")


def await_health(trial):
    """Without it the next fault could be one too many, so the trial cannot go on."""
    healthy = trial.servers.cli("wait-healthy").returncode == 0
    if not trial.expect("becomesHealthy", healthy, "wait-healthy did not return in 20 s. " + ("" if healthy else trial.servers.cli("status").stdout[:600])):
        raise Unhealthy


def time_handovers(trial, count=4, **allowance):
    def one(delay):
        time.sleep(delay)
        trial.time_a_handover(**allowance)
    with ThreadPoolExecutor(count) as pool:
        list(pool.map(one, [number * 0.3 for number in range(count)]))


def failovers_under_load(trial):
    """One server at a time, so every holder must stay safe. Handovers are timed before, and through a leader's death."""
    servers = trial.servers
    with under_load(trial):
        time_handovers(trial, 8)
        for role, number in (("replica", signal.SIGKILL), ("sequencer", signal.SIGKILL), ("replica", signal.SIGSTOP),
                             ("sequencer", signal.SIGSTOP), ("replica", signal.SIGTERM)):
            leader, _, stamper, _ = servers.roles()
            victim = [(role, leader if role == "replica" else stamper)]
            with trial.fault(f"the leading {role} gets {number.name}", "backInTwoSeconds"):
                servers.send(victim, number)
                time_handovers(trial, in_trouble=True)
                servers.send(victim, signal.SIGCONT)
                servers.start_missing()
            await_health(trial)
            time.sleep(2)


def disks_under_load(trial):
    """Schedulers work too. Never more than two disks forget at once."""
    servers = trial.servers
    with under_load(trial, schedulers=True):
        leader, (copied, *others), _, _ = servers.roles()
        with trial.fault("a replica stops for its disk to be copied", "goesOn"):
            servers.kill([("replica", copied)])
            copy = servers.copy_disk(copied)
            servers.start_missing()
        await_health(trial)
        with trial.fault("the leader and a follower return empty", "goesOn", outage=True):
            for replica in (leader, trial.dice.choice(others)):
                servers.kill([("replica", replica)])
                servers.swap_disk(replica)
            time.sleep(2)
            servers.start_missing()
        await_health(trial)
        with trial.fault("every replica is killed", outage=True):
            servers.kill(servers.replicas)
            time.sleep(2)
            servers.start_missing()
        for forgetful in (True, False):
            await_health(trial)
            time.sleep(3)
            with trial.fault("a power cut" + ", with an empty disk and an old copy" * forgetful, outage=True):
                servers.cut_power()
                if forgetful:
                    servers.swap_disk(trial.dice.choice(others))
                    servers.swap_disk(copied, copy)
                time.sleep(3)
                servers.start(servers.servers)
        time.sleep(5)


def mixtures_under_load(trial):
    with under_load(trial, schedulers=True):
        for _ in range(7):
            strike_at_random(trial)


def doubt_under_load(trial):
    """Leases and anchors become overdue, and rivals race for them."""
    servers = trial.servers
    with under_load(trial):
        with trial.fault("two proxies of three are dead", "goesOn", outage=True):
            servers.kill(servers.proxies[:2])
            time_handovers(trial, in_trouble=True)
            servers.start_missing()
        time.sleep(5)
        with trial.fault("no client reaches a frontend", outage=True):
            lab.cut({7500, 7501, 8000, 8001, 8002})
            time.sleep(8)
        time.sleep(5)
        with trial.fault("every sync takes 120 ms", "goesOn", outage=True):
            slow_all_disks(trial, 0.12)
            time_handovers(trial, call=0.4, in_trouble=True)
            slow_all_disks(trial, 0)
        time.sleep(5)
        with trial.fault("the proxies' links to the sequencers lose 50%", outage=True):
            lose({8100, 8101, 8102}, 50)
            time.sleep(6)
