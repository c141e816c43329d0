"""The clients of a trial. Each writes its own part of the history; see ../audit/recorder."""
import contextlib
import itertools
import json
import random
import signal
import subprocess
import sys
import threading
import time

import lab
from catalog import OLD_CLIENTS
from lab import tidelock
from released import source_of
from servers import AUDIT

RECORDER = lab.ROOT / "tests/audit/recorder"
GO_RUNNER, GO_HOLDER = (lab.BINARY.with_name(f"audit-go-{name}") for name in ("runner", "holder"))
PYTHON = [sys.executable, "-B"]
WORKERS = ("run", "go-work", "python-work")
NUMBERS = itertools.count()


def now():
    return int(tidelock.now() * 1e9)


class Clients:
    """Contenders, probes and holders in each library; jobs under `tidelock run`; a shell script; and a mirror."""

    def __init__(self, trial):
        self.trial, self.config, self.recorders = trial, trial.servers.config, {}
        self.stopping = threading.Event()
        self.dice = random.Random(trial.dice.random())  # Threads that rolled the trial's dice would change a seed's faults.
        self.add_recorders("", lab.ROOT, lab.BINARY.parent, lab.PACKAGES)
        self.threads = [trial.repeat(turn, self.stopping) for turn in (self.take_duty, self.take_duty, self.script)]
        self.mirror = Mirror(trial)

    def add_recorders(self, prefix, source, build, packages):
        """Of the release whose source, programs and Python package are in these folders."""
        seed, audit, recorder = self.trial.dice.randrange(1 << 30), build / AUDIT.name, source / "tests/audit/recorder"
        python = ["env", f"PYTHONPATH={packages}", *PYTHON]
        self.record(f"{prefix}cc", [audit, "record"], "--seed", seed)
        self.record(f"{prefix}cc-probe", [audit, "probe"])
        self.record(f"{prefix}go", [build / GO_RUNNER.name, "record"], seed)
        self.record(f"{prefix}python", [*python, recorder / "runner.py", "record"], seed)
        self.hold(f"{prefix}cc-fleet", 40, [audit, "hold"], "--clients", 40)
        self.hold(f"{prefix}cc-holder", 200, [audit, "hold"], "--leases", 200)
        self.hold(f"{prefix}go-holder", 200, [build / GO_HOLDER.name], 200)
        self.hold(f"{prefix}python-holder", 50, [*python, recorder / "holder.py"], 50)

    def add_released(self):
        for release in OLD_CLIENTS[self.trial.servers.layout]:
            source = source_of(release)
            self.add_recorders(f"{release}-", source, source / "build", source / "build/python")

    def add_keepers(self):
        seed = self.trial.dice.randrange(1 << 30)
        self.record("cc-keeper", [AUDIT, "record"], "--keeper", "--seed", seed)
        self.record("go-keeper", [GO_RUNNER, "keep"], seed)

    def spawn(self, words, **options):
        env = self.trial.servers.env | {"PYTHONPATH": str(lab.PACKAGES)}
        with open(self.trial.folder / "clients.log", "a") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log} | options
            return subprocess.Popen([*map(str, words)], env=env, **options)

    def record(self, kind, program, *more, config=None, **options):
        author = f"{kind}-{next(NUMBERS)}"
        self.recorders[author] = self.spawn([*program, config or self.config, self.trial.history, author, *more], **options)
        return author

    def hold(self, kind, count, program, *more, config=None):
        author = self.record(kind, program, *more, config=config)
        self.trial.add("holder", client=author, holder_count=count)
        self.trial.holders[author] = count
        self.trial.pids[author] = self.recorders[author].pid  # Its beliefs count from its first lease, so its starvation does too.
        return author

    def hold_many_in_python(self):
        self.hold("python-many", 150, [*PYTHON, RECORDER / "holder.py"], 150)
        self.trial.await_holders()

    def work(self, kind, name, seconds, flags=(), prefix=()):
        """Starts a program that works under a lease. Gives it, and the file in which it notes each step."""
        steps = self.trial.steps(kind, name)
        words = {"run": [lab.BINARY, "run", name, "--ttl", "3s", "--wait", "50s", *flags, "--",
                         *PYTHON, "-IS", RECORDER / "job.py", steps, seconds],
                 "go-work": [GO_RUNNER, "work", self.config, steps, name, seconds],
                 "python-work": [*PYTHON, RECORDER / "runner.py", "work", self.config, steps, name, seconds],
                 "go-fenced": [GO_RUNNER, "fenced", self.config, steps, name, seconds],
                 "python-fenced": [*PYTHON, RECORDER / "runner.py", "fenced", self.config, steps, name, seconds]}
        return self.spawn([*prefix, *words[kind]]), steps

    def take_duty(self):
        self.work(self.dice.choice(("run", *WORKERS)), "duty/work", round(self.dice.uniform(0.3, 1.5), 2))[0].wait()
        time.sleep(0.1)

    def script(self):
        """It goes by the exit code. The census shows whether that told the truth."""
        word, sent = f"shell.{next(NUMBERS)}", now()
        words = ["acquire", f"kept/{word}", "--ttl", "12h", "--value", word, "--timeout", "200ms", "--json"]
        process = self.spawn([lab.BINARY, *words], stdout=subprocess.PIPE)
        answer = json.loads(process.communicate()[0] or "{}")
        outcome = {0: "done", 3: "not_executed", 4: "unknown"}.get(process.returncode, answer.get("code", "rejected"))
        self.trial.add("acquire", sent, name=f"kept/{word}", client=word, value=word, limit=1, ttl_ms=12 * 3600_000,
                       outcome=outcome, token=answer.get("token", 0))
        time.sleep(0.2)

    def stop_recorders(self, authors):
        processes = {author: self.recorders.pop(author) for author in authors}
        for process in processes.values():
            process.send_signal(signal.SIGTERM)
        for author, process in processes.items():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(60)
            self.trial.expect("clientsExit", process.returncode == 0, f"{author} ended with {process.returncode}")

    def stop(self):
        self.stopping.set()
        self.stop_recorders([*self.recorders])
        for thread in self.threads:
            thread.join(60)
            self.trial.expect("clientsExit", not thread.is_alive(), "a command or a worker never ended")


def list_all(client, prefix):
    names, after = [], ""
    while after is not None:
        page = client.list(prefix, after)
        names, after = names + page.names, page.after
    return names


class Mirror:
    """Keeps a copy of the kept leases as docs/use.md says: watch, list, and then apply each change."""

    def __init__(self, trial):
        self.client, self.watch, self.copy = trial.servers.client(), None, {}
        self.stopping = threading.Event()
        self.thread = trial.repeat(self.follow, self.stopping, after=2)  # So that the list races with changes.

    def follow(self):
        """Gives True if it has caught up."""
        try:
            if not self.watch:
                watch = self.client.watch("kept/")
                self.copy = {info.holders[0].token: info.name for info in list_all(self.client, "kept/") if info.holders}
                self.watch = watch
            before = self.watch.revision
            for change in self.watch.next(0.2):
                self.copy.pop(change.replaces, None)
                if change.kind in (tidelock.ChangeKind.RELEASED, tidelock.ChangeKind.EXPIRED):
                    self.copy.pop(change.token, None)
                else:
                    self.copy[change.token] = change.name
            return self.watch.revision == before
        except tidelock.errors.HistoryGoneError:
            self.watch = None
        except tidelock.Error:
            time.sleep(0.1)
        return False

    def last_copy(self):
        self.stopping.set()
        self.thread.join()
        lab.within(30, self.follow)
        return self.copy
