"""The tutorial, the setup of three machines and some operators' recipes, run from the manual's own text."""

import contextlib
import json
import os
import re
import signal
import subprocess
import textwrap
from datetime import UTC, datetime
from pathlib import Path

from running import PROGRAM, ROOT, Configured, Running, eventually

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
    page = "tutorial.md"

    def test_each_command_prints_what_the_tutorial_shows(self):
        shown = steps("".join(blocks(self.page, "console")))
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
    def setUp(self):
        super().setUp()
        self.environment["PATH"] = f"{Path(PROGRAM).parent}:{os.environ['PATH']}"

    def shell(self, script):
        ran = subprocess.run(["bash", "-ec", script], cwd=self.folder, env=self.environment, text=True,
                             capture_output=True, timeout=600)
        self.assertEqual(ran.returncode, 0, f"{script}: {ran.stderr}")
        return ran.stdout

    def first_line(self, command):
        """Of a command that runs until it is stopped."""
        process = self.spawn("-c", f"exec {command}".replace("$$", str(os.getpid())), program="bash", stdout=subprocess.PIPE)
        return process.stdout.readline().decode()

    def shows(self, example):
        """The output has the example's fields, in their order."""
        ((command, shown),) = steps(example)
        fields = re.findall(r"\b\w+=", shown)
        self.assertRegex(self.shell(command), "(?s)" + ".*".join(fields))

    def test_each_command_succeeds(self):
        for page, heading in (("security.md", "## Keys and principals\n"), ("lifecycle.md", "## Back up\n")):
            self.shell(blocks(page, "sh", heading)[0])

    def test_the_readmes_commands_and_the_example_of_run(self):
        (self.folder / "build").symlink_to(Path(PROGRAM).parent)
        for line in blocks("../README.md", "sh")[1].splitlines():
            self.must("wait-healthy")
            self.shell(f"set +e; {line}\ntest $? = {int('refused' in line)}")
        (self.folder / "report.sh").write_text("#!/bin/sh\necho $TIDELOCK_NAME")
        (self.folder / "report.sh").chmod(0o700)
        self.assertEqual(self.shell(blocks("run.md", "sh")[0]), "nightly-report\n")

    def test_passes_and_the_rivals_time(self):
        self.must("add-principal", "runners", "runners.key", "--hold", "machine/")
        for bearer in self.shell(blocks("monitor.md", "sh", "## Passes\n")[0]).split():
            self.await_answer("metrics", 200, bearer)
        self.assertIn("30", self.shell(blocks("leases.md", "sh")[0]))

    def test_holding_and_cordons(self):
        self.assertIn("name=printer token=", self.first_line(blocks("shell.md", "sh")[0]))
        self.acquire("machine/7")
        for command, shown in steps(blocks("scheduling.md", "console")[0]):
            self.assertEqual(*map(without_tokens_and_times, (self.shell(f"{command} 2>&1 || true"), shown)))

    def test_records_by_command_and_by_curl(self):
        each, watch = blocks("records.md", "sh")
        self.assertEqual(self.shell(each).count("queued"), 2)
        self.must("set-principal", "default", "--admin", "jobs")
        examples = blocks("gateway.md", "sh")
        call = examples[0].partition("lease=")[0].replace("http://127.0.0.1:7481/", self.announced["gateway"]).replace("local/", "")
        self.shell(call + next(each for each in examples if "put-record" in each))
        self.assertIn("running", self.first_line(watch))
        handles = [self.acquire(name)["handle"] for name in "ab"]
        self.must("release", handles[1])
        command, shown = next(each for each in examples if "keep-alive" in each).split("#")
        self.assertEqual(self.shell(call + re.sub(r"\[.*\]", json.dumps(handles), command)).strip(), shown.strip())

    def test_the_audit_trail(self):
        get, why, ask = (each.replace("/var/log/tidelock", "trail") for each in blocks("audit.md", "console"))
        add, record = blocks("audit.md", "sh")[0].replace("/var/log/tidelock", "trail").splitlines()
        self.shell(add)
        self.assertIn("recording=", self.first_line(record))
        self.must("acquire", "machine/7", "--ttl", "3s", "--wait", "1m")
        self.must("acquire", "machine/7", "--ttl", "10m", "--wait", "1m")
        self.shows(why)
        self.spawn("acquire", "machine/7", "--wait", "1h")
        eventually(lambda: "waiting place=" in self.must("get", "machine/7"))
        self.shows(get)
        moment = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        command = steps(ask)[0][0].replace("03:12", moment)
        eventually(lambda: "holder_count=1 at=" in (said := self.shell(f"{command} || true")) and "complete=true" in said)


class Files(Configured):
    def test_the_file_for_separate_machines_takes_the_proxies_and_the_spares(self):
        _, fleet, proxies, _ = blocks("operate.md", "toml")
        self.config.write_text("".join([fleet, proxies, *blocks("zones.md", "toml")]))
        self.must("pass")  # It reads the file, and sends nothing.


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
