"""A cluster that an earlier release made, in which each server can run that release or this code."""
import json
import signal
from pathlib import Path
from typing import NamedTuple

import lab
from servers import Servers


class Release(NamedTuple):
    source: Path  # See ../released/build.
    python_packages: str  # This folder is within the source.

    @property
    def program(self) -> Path:
        return self.source / "build/tidelock"


RELEASE_OF_LAYOUT = {"released": Release(lab.ROOT / "build-released", "clients/python"),
                     "previous": Release(lab.ROOT / "build-released-0.3.0", "build/python")}
NEW = lab.BINARY


def label(server):
    return "{}-{}".format(*server)


class MixedServers(Servers):
    def __init__(self, layout, *arguments):
        self.release = RELEASE_OF_LAYOUT[layout]
        self.program = self.old = self.release.program
        lab.need(self.old.exists(), f"{self.old} is missing: see tests/released/build")
        self.installed = {}
        super().__init__(layout, *arguments)
        builds = {program: lab.shell(f"{program} --version") for program in (self.old, NEW)}
        self.release_of = {program: build.split()[0] for program, build in builds.items()}
        lab.need(self.release_of[self.old] != self.release_of[NEW], "both programs are of one release")
        self.logs_limits = "cluster version" in builds[self.old]  # Release 0.2.0 names none.
        self.sequencers, self.program = [("sequencer", 0), ("sequencer", 1)], NEW

    def program_of(self, server):
        """A controller starts its sequencer with its own program."""
        role, index = server
        return self.installed.get(("controller" if role == "sequencer" else role, index), self.old)

    def runs(self, server, program):
        """Whether its process is of that program now, as the kernel tells it."""
        try:
            return program.samefile(f"/proc/{self.pids().get(server)}/exe")
        except OSError:
            return False

    def report_of(self, server):
        role, index = server
        status = json.loads(self.cli("status", "--json").stdout or "{}")
        rows = status.get("proxies" if role == "proxy" else f"{role}s", [])
        return next((row for row in rows if row["index"] == index), {})

    def rolling_order(self, dice):
        """Any order in which each controller comes before its sequencer."""
        order = dice.sample(self.servers + self.sequencers, len(self.servers) + len(self.sequencers))
        for pair in zip(self.controllers, self.sequencers):
            first, second = sorted(map(order.index, pair))
            order[first], order[second] = pair
        return order

    def restart(self, server, program):
        """Gives whether `status` then shows a new process, of that program's release."""
        def is_back():
            report = self.report_of(server)
            releases = [self.release_of[program], *[None] * (server[0] == "controller")]  # An old sequencer does not pass it on.
            return report.get("pid", pid) != pid and report["release"] in releases
        pid, self.installed[server] = self.pids().get(server), program
        self.kill([server], signal.SIGTERM)
        if server not in self.sequencers:
            self.start([server])
        return lab.within(30, is_back)
