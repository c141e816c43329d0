"""Calls keep coming during outages, so that backlogs drain while their oldest calls time out."""
import signal
import time

import lab
from clients import PYTHON, RECORDER
from trials.addresses import expect_health

LARGE = 70_000  # Leases. Each stage of their restore uses several threads.


def start_acquiring(trial):
    """Gives the file of those calls. The census shows what each of them did."""
    trial.start_clients()
    author = trial.clients.record("backlog", [*PYTHON, RECORDER / "backlog.py"])
    record = trial.history / f"{author}.jsonl"
    lab.need(lab.within(30, record.exists), "the backlog's recorder did not start")
    return record


def backlogs(trial):
    servers, record = trial.servers, start_acquiring(trial)
    sequencers = [*servers.controllers, ("sequencer", 0), ("sequencer", 1)]
    for seconds, name, victims, number in ((2, "every replica is paused", servers.replicas, signal.SIGSTOP),
                                           (4.5, "the sequencers are paused", sequencers, signal.SIGSTOP),
                                           (4.5, "three replicas are dead", servers.replicas[:3], signal.SIGKILL),
                                           (9, "every replica is dead", servers.replicas, signal.SIGKILL)):
        with trial.fault(f"{name} for {seconds} s", outage=True):
            servers.send(victims, number)
            time.sleep(seconds)
            servers.send(victims, signal.SIGCONT)
            servers.start_missing()
        expect_health(trial)
        time.sleep(3)
    lab.need('"not_executed"' in record.read_text(), "no call of a backlog timed out")


def restores_from_peers(trial):
    """Every replica in turn loses its disk, so in the end all have their state from a snapshot."""
    servers, record = trial.servers, start_acquiring(trial)
    lab.need(lab.within(90, lambda: time.sleep(1) or record.read_text().count('"done"') > LARGE), "the state stayed small")
    for pair in (servers.replicas[:2], servers.replicas[2:4], servers.replicas[4:]):
        with trial.fault(f"{pair} return with empty disks", "goesOn", outage=True):
            servers.kill(pair)
            for _, index in pair:
                servers.swap_disk(index)
            servers.start(pair)
        expect_health(trial)
    lab.need(lab.within(20, lambda: all(each.get("counters", {}).get("snapshots_fetched") for each in servers.status()["replicas"])),
             "a replica fetched no snapshot")
