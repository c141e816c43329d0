"""HTTP callers contend with the libraries, and retry with idempotency keys through either gateway."""
import signal
import threading
import time

import lab
from gateways import PORTS, Gateways
from releases import NEW
from trials.histories import accept_three_empty_disks
from trials.mixtures import strike_at_random
from trials.upgrades import Upgrade


def open_gateways(trial):
    """Until `close` is called, a gateway is killed, drained or paused every second or two."""
    def harass():
        time.sleep(gateways.dice.uniform(0.5, 2))
        port, number = gateways.dice.choice(PORTS), gateways.dice.choice((signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP))
        if number == signal.SIGSTOP:  # What it had read or been sent then arrives late.
            gateways.processes[port].send_signal(number)
            time.sleep(gateways.dice.uniform(0.1, 3))
            gateways.processes[port].send_signal(signal.SIGCONT)
        else:
            gateways.restart(port, number)

    def close():
        stop.set()
        harasser.join()
        time.sleep(2)
        gateways.sum_up()
    gateways, stop = Gateways(trial), threading.Event()
    gateways.start_callers()
    harasser = trial.repeat(harass, stop, after=2)
    return gateways, close


def fail_over_and_cut_power(trial):
    servers = trial.servers
    for role in ("replica", "sequencer"):
        leader, _, stamper, _ = servers.roles()
        with trial.fault(f"the leading {role} is killed", "goesOn"):
            time.sleep(2)
            servers.kill([(role, leader if role == "replica" else stamper)])
            time.sleep(3)
            servers.start_missing()
        trial.expect("becomesHealthy", servers.cli("wait-healthy").returncode == 0, "wait-healthy did not return in 20 s")
    with trial.fault("a power cut", outage=True):
        servers.cut_power()
        time.sleep(3)
        servers.start(servers.servers)


def gateways_in_faults(trial):
    trial.start_clients()
    _, close = open_gateways(trial)
    fail_over_and_cut_power(trial)
    for _ in range(2):
        strike_at_random(trial)
    close()


def gateways_in_a_loss(trial):
    """The results of some keyed requests are among the lost writes. No retry of those may run."""
    trial.start_clients()
    gateways, close = open_gateways(trial)
    time.sleep(5)
    gateways.may_forget = True
    accept_three_empty_disks(trial, lambda: time.sleep(3))
    trial.demand_service(after_loss=True)
    answered = len(gateways.answered)
    lab.need(lab.within(45, lambda: any("token" in answer for *_, answer in gateways.answered[answered:])), "no new key worked")
    close()


def gateways_in_an_upgrade(trial):
    """They begin once it is finalized, beside the previous release's clients, and go on while the members change."""
    upgrade = Upgrade(trial, kills=True)
    with upgrade.stage("every server is rolled forward"):
        upgrade.roll(NEW)
    upgrade.finalize()
    _, close = open_gateways(trial)
    upgrade.raise_limit()
    upgrade.resize()
    close()
