"""Calls keep coming during outages, so that backlogs drain while their oldest calls time out."""
import signal
import time

import lab
from clients import PYTHON, RECORDER
from trials.addresses import expect_health


def backlogs(trial):
    """The census shows what each call did. Before it, every replica restores that state from a peer's snapshot."""
    servers = trial.servers
    trial.start_clients()
    author = trial.clients.record("backlog", [*PYTHON, RECORDER / "backlog.py"])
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
    for pair in (servers.replicas[:2], servers.replicas[2:4], servers.replicas[4:]):
        with trial.fault(f"{pair} return with empty disks", "goesOn", outage=True):
            servers.kill(pair)
            for _, index in pair:
                servers.swap_disk(index)
            servers.start(pair)
        lab.need(servers.cli("wait-healthy").returncode == 0, "the empty replicas did not catch up")
    trial.clients.stop_recorders([author])
    lab.need('"not_executed"' in (trial.history / f"{author}.jsonl").read_text(), "no call of a backlog timed out")
