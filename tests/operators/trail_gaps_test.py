"""N88: a trail shows a `restore` or an `accept-loss` as a gap, and goes on."""

import json
import re
import shutil
import subprocess
from datetime import datetime

from running import Configured, eventually


class Disasters(Configured):
    def make_disks(self):
        text = re.sub(r"controllers = .*", "", self.config.read_text())
        self.config.write_text(text + 'limits = { max_ttl = "5s" }\n')
        super().make_disks()

    def setUp(self):
        super().setUp()
        self.start()
        self.record()
        self.grant("before")

    def start(self):
        self.servers = [self.spawn(role, str(index)) for role, count in (("replica", 5), ("sequencer", 2))
                        for index in range(count)]

    def record(self):
        eventually(lambda: self.tidelock("get", "a").returncode in (0, 1))
        self.recorder = self.spawn("audit", "trail", stdout=subprocess.PIPE)
        self.assertIn(b"recording", self.recorder.stdout.readline())

    def lines(self):
        text = "".join(file.read_text() for file in sorted((self.folder / "trail").glob("*.jsonl")))
        return [json.loads(line) for line in text.split("\n")[:-1]]

    def grant(self, name):
        """Until the trail has it as a change, and not just in a listing."""
        def is_recorded():
            self.tidelock("acquire", name, "--shared", "--ttl", "5s")
            return any(line.get("change") == "granted" and line["name"] == name for line in self.lines())

        eventually(is_recorded)

    def destroy(self, disks):
        for server in self.servers:
            server.kill()
            server.wait()
        shutil.rmtree(self.markers)
        self.markers.mkdir()
        for index in range(disks):
            shutil.rmtree(self.folder / f"replica-{index}")
            (self.folder / f"replica-{index}").mkdir()

    def expect_a_gap(self):
        eventually(lambda: self.tidelock("shorten-wait", "--longest-ttl", "10s").returncode == 0)
        self.grant("after")
        story = " ".join(line.get("mark") or line.get("name", "") for line in self.lines())
        self.assertRegex(story, "before.*gap_in_changes.*after")
        gap = next(line for line in self.lines() if line.get("mark") == "gap_in_changes")
        began, ended = (datetime.fromisoformat(gap[key]) for key in ("from", "time"))
        middle = (began + (ended - began) / 2).strftime("%FT%T.%f")[:-3] + "Z"
        asked = self.tidelock("audit", "trail", "--name", "before", "--at", middle)
        self.assertEqual(asked.returncode, 1)
        self.assertIn("complete=false", asked.stdout)

    def test_accept_loss_is_a_gap(self):
        def accepts():
            code = re.search(r"--confirm (\w+)", self.tidelock("accept-loss").stderr)
            return code and self.tidelock("accept-loss", "--confirm", code[1]).returncode in (0, 4)

        self.destroy(disks=4)
        self.start()
        eventually(accepts)
        eventually(lambda: self.tidelock("confirm-principal", "default", "client.key").returncode == 0)
        self.expect_a_gap()

    def test_restore_is_a_gap(self):
        eventually(lambda: self.tidelock("backup", "copy").returncode == 0)
        self.destroy(disks=5)
        self.recorder.terminate()
        self.recorder.wait()
        for key in self.folder.glob("*.key"):
            key.unlink()
        self.must("restore", "copy")
        self.start()
        eventually(lambda: self.tidelock("rotate-principal", "default", "client.key").returncode == 0)
        self.record()
        self.expect_a_gap()
