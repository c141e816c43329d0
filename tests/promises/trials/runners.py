"""Faults on the runners' own machines."""
import signal
import threading
import time

import lab
from clients import WORKERS
from servers import AUDIT, CUT_OFF, cut_off_group


def forks(trial):
    """The runner is the first process of a container. `unshare` passes no signal on, so it gets SIGTERM from there."""
    trial.start_clients()
    runner = trial.clients.spawn(["unshare", "--pid", "--fork", "--mount-proc",
                                  AUDIT, "fork", trial.servers.config, trial.history, "forks"])
    with trial.fault("jobs are forked, and the leader is killed", "goesOn"):
        time.sleep(3)
        trial.servers.kill([("replica", trial.servers.leader())])
        time.sleep(3)
    lab.shell(f"kill -TERM $(cat /proc/{runner.pid}/task/*/children)")
    lab.need(runner.wait(30) == 0, "the runner that forks failed")


def deposed_workers(trial):
    """Each worker would go on for a minute. It is cut off, or its wrapper is killed or frozen, and a rival takes over."""
    trial.start_clients()
    cases = [(kind, (), None) for kind in WORKERS] + [("run", ("--no-namespace",), None)]
    cases += [("run", flags, number) for flags in ((), ("--no-namespace",)) for number in (signal.SIGKILL, signal.SIGSTOP)]
    workers = [trial.clients.work(kind, f"duty/{index}", 60, flags, group=0 if number else CUT_OFF)
               for index, (kind, flags, number) in enumerate(cases)]
    lab.need(lab.within(20, lambda: all(steps.exists() and steps.read_text() for _, steps in workers)), "a worker did not start")
    time.sleep(1)
    with trial.fault("workers are cut off, killed and frozen", "goesOn"):
        cut_off_group()
        for (process, _), (_, _, number) in zip(workers, cases):
            if number:
                process.send_signal(number)
        rivals = [threading.Thread(target=trial.take_over, args=(f"duty/{index}", 2)) for index in range(len(cases))]
        for rival in rivals:
            rival.start()
        for rival in rivals:
            rival.join()
