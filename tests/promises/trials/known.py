"""The faults behind docs/known-issues.md. Each trial names the checks that its issue breaks. All others must hold."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from clients import list_all
from servers import CUT_OFF, firewall, replica_ports, sequencer_ports
from trials.disks import slow_all_disks
from trials.keepers import flood, large_holdings
from trials.links import LASTING
from trials.runners import IN_GROUP

LOST_LEASES = ("holdersStaySafe", "noLeaseExpires", "observersAgree")


def admit_one_runner(trial, ports):
    """It holds a lease, and is the only client that reaches these ports."""
    _, steps = trial.clients.work("go-work", "duty/visitor", 60, prefix=IN_GROUP)
    lab.need(lab.within(20, lambda: steps.exists() and steps.read_text()), "the visitor did not start")
    firewall(f"meta mark {CUT_OFF} accept")
    lab.drop(receivers=ports)


def clients_cut_off(trial):
    trial.may_break(*LOST_LEASES, issue="cuts them off from all frontends")
    trial.start_clients()
    with trial.fault("no client reaches a frontend", outage=True):
        lab.cut({7500, 7501, 8000, 8001, 8002})
        time.sleep(8)


def one_visitor(trial):
    servers = trial.servers
    trial.may_break(*LOST_LEASES, issue="They reach only the proxies")
    trial.start_clients()
    with trial.fault("the proxies are paused, and only one client may reach the sequencers", outage=True):
        admit_one_runner(trial, {7500, 7501})
        servers.send(servers.proxies, signal.SIGSTOP)
        time.sleep(36)
        servers.send(servers.proxies, signal.SIGCONT)


def stranded_at_the_standby(trial):
    trial.start_clients()
    leader, _, stamper, standby = trial.servers.roles()
    with trial.fault("clients reach only the standby, and it reaches neither the sequencer nor the leader", "goesOn", outage=True):
        lab.cut(sequencer_ports(standby), sequencer_ports(stamper) | replica_ports(leader))
        lab.cut({7500 + stamper})
        time.sleep(LASTING)


def runners_on_both_sides(trial):
    trial.start_clients()
    _, _, stamper, standby = trial.servers.roles()
    with trial.fault("the sequencers are cut apart, and one client reaches only the one that stamps", "goesOn", outage=True):
        firewall(f"meta mark {CUT_OFF} th dport {7500 + standby} drop")
        admit_one_runner(trial, {7500 + stamper})
        lab.cut(sequencer_ports(stamper), sequencer_ports(standby))
        time.sleep(LASTING)


def dead_proxies(trial):
    trial.may_break("passesOnInTime", issue="after most proxies have died")
    trial.start_clients()
    with trial.fault("two proxies of three are dead", "goesOn", outage=True):
        trial.servers.kill(trial.servers.proxies[:2])
        trial.time_a_handover()
        trial.servers.start_missing()


def slow_disks(trial):
    trial.may_break("passesOnInTime", "deadHoldersPassOn", issue="While every sync takes over")
    trial.start_clients()
    with trial.fault("every sync takes 200 ms", "goesOn", outage=True):
        slow_all_disks(trial, 0.2)
        trial.time_a_handover(call=0.4)
        slow_all_disks(trial, 0)


def large_holders_crowded(trial):
    """Their host's equal share of the urgent turns is less than their keep-alives need."""
    trial.may_break("largeHoldersStaySafeInACrowd", "largeHoldersKeepLeases", issue="They hold so many")
    with large_holdings(trial, "largeHoldersStaySafeInACrowd") as (count, prefixes):
        slow_all_disks(trial, 0.004)
        flood(trial, 32, urgent=True)
        slow_all_disks(trial, 0)
        with trial.servers.client() as client, ThreadPoolExecutor(30) as pool:
            parts = {library: [pool.submit(list_all, client, f"{prefix}{digit}") for digit in range(10)] for library, prefix in prefixes.items()}
            left = {library: sum(len(part.result()) for part in each) for library, each in parts.items()}
        trial.expect("largeHoldersKeepLeases", set(left.values()) == {count}, f"of {count} leases each, the service has {left}")
