"""The faults behind docs/known-issues.md. Each trial names the checks that its issue breaks. All others must hold."""
import time
from concurrent.futures import ThreadPoolExecutor

import lab
from clients import list_all
from servers import CUT_OFF, firewall, replica_ports, sequencer_ports
from trials.disks import slow_all_disks
from trials.keepers import flood, large_holdings
from trials.links import LASTING
from trials.troubles import admit_one_runner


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
