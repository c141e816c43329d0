"""The bench's load on a trial's cluster, and what it makes each replica's threads do."""
import contextlib
import json
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

import lab

LATE = "late_expiry"  # The bench's only violation that is about time.
LEAST_ON_LANES = 0.2  # Seconds of CPU.


class Load:
    """It begins once the bench has made the side lanes, and lasts as load.toml says."""

    def __init__(self, trial):
        self.trial, self.cpu, self.over = trial, {}, threading.Event()
        trial.servers.must("set-principal", "default", "--rate", "unlimited", "--connection-rate", "unlimited")
        with open(trial.folder / "bench.json", "w") as figures:
            self.bench = trial.clients.spawn([lab.BINARY, "bench", Path(__file__).with_name("load.toml"), "--config", trial.servers.config,
                                              "--json", "--workers", 2, "--seed", trial.dice.randrange(1 << 30)], stdout=figures)
        self.meter = trial.repeat(self.note_cpu, self.over)
        with trial.servers.client() as client:
            lab.need(lab.within(60, lambda: time.sleep(0.3) or client.list("task/").names), "the bench did not begin")
        self.began = time.monotonic()

    def note_cpu(self):
        for replica in self.trial.servers.replicas:
            for thread in Path(f"/proc/{self.trial.servers.processes[replica].pid}").glob("task/*"):
                with contextlib.suppress(OSError):
                    self.cpu[replica[1], (thread / "comm").read_text().strip(), thread] = int((thread / "schedstat").read_text().split()[0])
        time.sleep(0.5)

    def judge(self):
        """The bench knows nothing of the outages, so its lapses and its exit code say nothing."""
        print(f"the faults ended {time.monotonic() - self.began:.0f} s into the load", flush=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.bench.wait(120)
        self.over.set()
        self.meter.join()
        figures = json.loads(lab.need((self.trial.folder / "bench.json").read_text(), "the bench gave no figures"))
        lab.need("violations_by_kind" in figures, f"the bench failed: {figures}")
        kinds, lost = figures["violations_by_kind"], figures["live_leases_lost"]
        print(f"load: {figures['completed']} of {figures['offered']} operations, {figures['ops_per_second']:.0f} a second, "
              f"p50 {figures['p50_us'] / 1000:.1f} ms; {figures['beliefs_lapsed']} lapses", flush=True)
        self.trial.expect("loadIsAnsweredRightly", not any(count for kind, count in kinds.items() if kind != LATE), f"{kinds}")
        self.trial.expect("loadKeepsItsLeases", not lost, f"running holders lost {lost} leases")
        print(f"the bench saw {kinds.get(LATE, 0)} leases over 1 s late, in faults of which it knows nothing", flush=True)
        seconds = Counter()
        for (replica, thread, _), nanoseconds in self.cpu.items():
            seconds[thread, replica] += nanoseconds / 1e9
        print("threads:", "; ".join(f"{thread} " + ", ".join(f"{seconds[thread, replica]:.2f}" for replica in range(5))
                                    for thread in ("lanes", "execution")), "s of CPU in each replica", flush=True)
        self.trial.expect("lanesUseTheirThreads", sum(seconds["lanes", replica] for replica in range(5)) >= LEAST_ON_LANES,
                          "the lanes' threads hardly ran, so this run says nothing of them")
