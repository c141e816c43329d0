"""Adoptions, cordons, conditions, preemptions and gangs, beside the usual clients, while mirrors and an audit trail follow them."""
import threading
import time

from fleet import Fleet
from releases import NEW
from trials.callers import fail_over_and_cut_power, open_gateways
from trials.mixtures import strike_at_random
from trials.upgrades import Upgrade


def schedulers_in_faults(trial):
    trial.start_clients()
    gateways, close = open_gateways(trial)
    fleet = Fleet(trial, gateways)
    fail_over_and_cut_power(trial)
    for _ in range(3):
        strike_at_random(trial)
    close()
    fleet.stop()


def schedulers_upgraded(trial):
    """They begin once it is finalized, against the previous release's clients, and go on while the members change."""
    upgrade = Upgrade(trial, kills=True)
    with upgrade.stage("every server is rolled forward"):
        upgrade.roll(NEW)
    upgrade.finalize()
    gateways, close = open_gateways(trial)
    fleet, retired = Fleet(trial, gateways), threading.Event()
    old_scripts = trial.repeat(fleet.run_an_old_script, retired)
    for _ in range(3):
        with upgrade.stage("a server is killed"), upgrade.losing_a_server():
            time.sleep(3)
    retired.set()
    old_scripts.join()
    upgrade.resize()
    close()
    fleet.stop()
