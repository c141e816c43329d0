"""Faults in which the service doubts that holders are heard, and keeps overdue leases."""
import signal
import time

import lab
from servers import CUT_OFF, firewall
from trials.disks import slow_all_disks
from trials.runners import IN_GROUP


def admit_one_runner(trial, ports):
    """It holds a lease, and is the only client that reaches these ports."""
    _, steps = trial.clients.work("go-work", "duty/visitor", 60, prefix=IN_GROUP)
    lab.need(lab.within(20, lambda: steps.exists() and steps.read_text()), "the visitor did not start")
    firewall(f"meta mark {CUT_OFF} accept")
    lab.drop(receivers=ports)


def clients_cut_off(trial):
    trial.start_clients()
    with trial.fault("no client reaches a frontend", outage=True):
        lab.cut({7500, 7501, 8000, 8001, 8002})
        time.sleep(8)


def one_visitor(trial):
    servers = trial.servers
    trial.start_clients()
    with trial.fault("the proxies are paused, and only one client may reach the sequencers", outage=True):
        admit_one_runner(trial, {7500, 7501})
        servers.send(servers.proxies, signal.SIGSTOP)
        time.sleep(36)
        servers.send(servers.proxies, signal.SIGCONT)


def dead_proxies(trial):
    trial.start_clients()
    with trial.fault("two proxies of three are dead", "goesOn", outage=True):
        trial.servers.kill(trial.servers.proxies[:2])
        trial.time_a_handover(in_trouble=True)
        trial.servers.start_missing()


def slow_disks(trial):
    trial.start_clients()
    with trial.fault("every sync takes 200 ms", "goesOn", outage=True):
        slow_all_disks(trial, 0.2)
        trial.time_a_handover(call=0.4, in_trouble=True)
        slow_all_disks(trial, 0)
