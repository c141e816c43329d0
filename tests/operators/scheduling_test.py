"""examples/scheduler.py and runner.py, through the death of a scheduler, a runner and a replica."""

import itertools
import json
import signal
import sys
from pathlib import Path

from running import PROGRAM, ROOT, Running, eventually

LONG = "60"  # A TTL that does not run out here.


class Job:
    """One process of runner.py."""

    def __init__(self, test, name, *flags):
        self.name, self.output = name, test.folder / f"steps-{len(test.jobs)}"
        with self.output.open("w") as output:
            self.process = test.example("runner.py", name, *flags, stdout=output)
        test.jobs.append(self)

    def steps(self):
        return [json.loads(line) for line in self.output.read_text().split("\n")[:-1]]

    def works(self, unless=None):
        """Waits for a further step of work, but not on that machine. Returns the step's machines."""
        done = len(self.steps())

        def further():
            steps = self.steps()[done:]
            return [s for s in steps if s["until"] > s["at"] and unless not in s["machines"]]

        return eventually(further)[-1]["machines"]

    def beliefs(self):
        """From when until when it took each token of each machine to be safe."""
        spans = {}
        for step in self.steps():
            for held in step["machines"].items():
                spans[held] = spans.get(held, [step["at"]])[0], step["until"]
        return [(*held, *span) for held, span in spans.items() if span[0] < span[1]]


class Scheduling(Running):
    examples = ROOT / "examples"

    def example(self, script, *words, stdout=None):
        process = self.spawn(
            self.examples / script, *words, program=sys.executable, stdout=stdout
        )
        self.addCleanup(process.kill)
        return process

    def leading_scheduler(self):
        def holders():
            return json.loads(self.tidelock("get", "scheduler", "--json").stdout).get("holders")

        return int(eventually(holders)[0]["value"])

    def test_no_machine_is_ever_given_to_two_jobs(self):
        self.jobs = []
        self.environment |= {
            "PYTHONPATH": str(Path(PROGRAM).parent / "python"),
            "PYTHONDONTWRITEBYTECODE": "1",
        }
        self.spawn("audit", "trail")
        self.must("add-principal", "schedulers", "schedulers.key", "--admin", "")
        self.environment["TIDELOCK_KEY"] = "schedulers.key"
        schedulers = [
            self.example("scheduler.py", "--machines", "6", "--ttl", "4") for _ in range(2)
        ]
        del self.environment["TIDELOCK_KEY"]
        a, b, c = (Job(self, name, "--ttl", ttl) for name, ttl in zip("abc", (LONG, "5", LONG)))
        machines_of_a, _, _ = a.works(), b.works(), c.works()

        a.process.send_signal(signal.SIGHUP)
        a.process.wait()
        a = Job(self, "a", "--ttl", LONG)
        self.assertEqual(a.works(), machines_of_a)

        leading = self.leading_scheduler()
        self.kill(self.leader())
        next(each for each in schedulers if each.pid == leading).kill()
        b.process.kill()
        b = Job(self, "b", "--ttl", "5")
        b.works()

        urgent = Job(self, "urgent", "--machines", "4", "--urgent", "--ttl", LONG)
        self.assertEqual(len(urgent.works()), 4)
        for job in (c, urgent):
            job.process.terminate()
            job.process.wait()

        drained = min(a.works())
        self.must("cordon", drained, "--timeout", "60s")
        b.works(unless=drained)
        machine, token = min(a.works(unless=drained).items())
        eventually(
            lambda: f"token={token} principal=default"
            in self.tidelock("audit", "trail", "--name", machine).stdout
        )

        for job in self.jobs:
            job.process.kill()
            job.process.wait()
        beliefs = sorted(belief for job in self.jobs for belief in job.beliefs())
        for earlier, later in itertools.pairwise(beliefs):
            if earlier[0] == later[0]:
                self.assertLessEqual(earlier[3], later[2], (earlier, later))
