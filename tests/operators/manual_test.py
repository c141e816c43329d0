"""The tutorial, the setup of three machines and some operators' recipes, run from the manual's own text."""

import contextlib
import os
import re
import signal
import subprocess
import textwrap
from pathlib import Path

from running import PROGRAM, ROOT, Configured, Running

NEXT = "-- the next command --"

def blocks(page, language, heading="# "):
    section = (ROOT / "docs" / page).read_text().split(heading, 1)[1]
    if heading != "# ":
        section = section.split("\n## ")[0]
    return [textwrap.dedent(block) for block in re.findall(rf"(?ms)^ *```{language}\n(.*?)^ *```", section)]

def steps(session):
    """Each command, and the output that the manual shows for it."""
    return re.findall(r"(?m)^\$ (.*)\n((?:[^$\n].*\n)*)", session)

def without_tokens_and_times(output):
    return re.sub(r"(token[= ]|handle=|_ms=)[0-9][0-9a-f-]*", r"\1", output)

class Tutorial(Running):
    def test_each_command_prints_what_the_tutorial_shows(self):
        shown = steps("".join(blocks("tutorial.md", "console")))
        self.assertIn(('write 5 "$ada"', "refused\n"), shown)
        (self.folder / "build").symlink_to(Path(PROGRAM).parent)
        # The separator keeps $?, which the tutorial prints.
        script = f'next() {{ local code=$?; echo "{NEXT}"; return $code; }}\n'
        script += "\nnext\n".join(command for command, _ in shown)
        printed = subprocess.run(["bash", "-c", script], cwd=self.folder, env=self.environment, text=True,
                                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=600).stdout
        for (command, expected), output in zip(shown, printed.split(NEXT + "\n"), strict=True):
            output = re.sub(r"(?m)^ *[\d.]+ s  .*\n", "", output)  # The progress of wait-healthy.
            self.assertEqual(without_tokens_and_times(output), without_tokens_and_times(expected), command)

class Recipes(Running):
    def test_each_command_succeeds(self):
        self.environment["PATH"] = f"{Path(PROGRAM).parent}:{os.environ['PATH']}"
        for page, heading in (("security.md", "## Keys and principals\n"), ("lifecycle.md", "## Back up\n")):
            script = blocks(page, "sh", heading)[0]
            ran = subprocess.run(["bash", "-ec", script], cwd=self.folder, env=self.environment, text=True,
                                 capture_output=True, timeout=600)
            self.assertEqual(ran.returncode, 0, f"{page}: {ran.stderr}")


class ThreeMachines(Configured):
    """Each machine is a folder and a loopback address, and the test starts what systemd would."""

    def make_disks(self):
        """The manual's steps do so."""

    def on_loopback(self, text):
        return re.sub(r"10\.0\.(\d)\.10", rf"{self.host.rpartition('.')[0]}.\1", text)

    def on(self, machine, script):
        self.environment["TIDELOCK_CONFIG"] = str(self.folder / f"machine-{machine}/tidelock.toml")
        output = ""
        for line in self.on_loopback(script).splitlines():
            if units := re.findall(r"tidelock-(\w+)@(\d)", line):
                for role, index in units:
                    self.spawn(role, index)
            else:
                program, *words = line.split()
                self.assertEqual(program, "tidelock")
                output = self.must(*words)
        return output

    def stop_sequencers(self):
        """They outlive their controllers."""
        for report in self.sequencers:
            with contextlib.suppress(KeyError, ProcessLookupError):
                os.kill(report["pid"], signal.SIGKILL)

    def test_the_steps_give_a_cluster_that_grants_a_lease(self):
        heading = "## On three machines\n"
        (config,), (session,) = (blocks("operate.md", language, heading) for language in ("toml", "console"))
        first, others, client = blocks("operate.md", "sh", heading)
        for machine in range(3):
            folder = self.folder / f"machine-{machine}"
            folder.mkdir()
            (markers := self.markers / folder.name).mkdir()
            # On loopback every replica is local, so `init` makes all three disks. Each needs its own folder.
            text = re.sub(r'"/var/lib/tidelock", zone = "(.)"', rf'"\1", zone = "\1", marker_directory = "{markers}"', config)
            tuning = "tuning = { segment_bytes = 262144, max_segments = 4096, frontend_threads = 2 }\n"
            (folder / "tidelock.toml").write_text(self.on_loopback(text) + tuning)
        self.sequencers = []
        self.addCleanup(self.stop_sequencers)
        self.on(0, first)
        for machine in (1, 2):
            os.link(self.folder / "machine-0/cluster.key", self.folder / f"machine-{machine}/cluster.key")
            self.on(machine, others.replace("1", str(machine)))
        ((command, expected),) = steps(session)
        self.assertEqual(self.on(2, command), expected.strip())
        self.sequencers = self.status()["sequencers"]

        os.link(self.folder / "machine-0/client.key", self.folder / "client.key")
        del self.environment["TIDELOCK_CONFIG"]
        self.assertIn("token=", self.must(*self.on_loopback(client).split()[1:]))
