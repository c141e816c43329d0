"""A cluster that an earlier release made, in which each server can run that release or this code."""
import json
import signal

import lab
from catalog import RELEASE_OF_LAYOUT
from released import source_of
from servers import Servers

NEW = lab.BINARY


def label(server):
    return "{}-{}".format(*server)


class MixedServers(Servers):
    def __init__(self, layout, *arguments):
        self.program = self.old = source_of(RELEASE_OF_LAYOUT[layout]) / "build/tidelock"
        lab.need(self.old.exists(), f"{self.old} is missing: see tests/released/build")
        self.installed = {}
        super().__init__(layout, *arguments)
        self.release_of = {program: lab.shell(f"{program} --version").split()[0] for program in (self.old, NEW)}
        lab.need(self.release_of[self.old] != self.release_of[NEW], "both programs are of one release")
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
            return report.get("pid", pid) != pid and report["release"] == self.release_of[program]
        pid, self.installed[server] = self.pids().get(server), program
        self.kill([server], signal.SIGTERM)
        if server not in self.sequencers:
            self.start([server])
        return lab.within(30, is_back)
