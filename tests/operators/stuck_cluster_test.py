"""A cluster of 0.5.0 whose log has an entry that crashes that release, on every replica and at every restart.

To record its disks again, delete the archive, and run this once with TIDELOCK_PROGRAM set to that release's program.
"""

import json
import os
import re
import shutil
import subprocess
import time

from running import ROOT, Configured, eventually

ARCHIVE = ROOT / "tests/golden/0.5.0/stuck-cluster.tar.xz"


class StuckCluster(Configured):
    def ask(self, *words):
        return [json.loads(line) for line in self.must(*words, "--timeout", "60s", "--json").splitlines()]

    def start(self, role, indexes):
        return [self.spawn(role, str(index)) for index in indexes]

    def holders(self):
        return {name["name"]: [holder["token"] for holder in name["holders"]] for name in self.ask("list", "kept/")}

    def record(self):
        """A gang's turn comes while its lease is overdue and has yielded, and somebody waits behind it."""
        with self.config.open("a") as config:
            for port in (7410, 7412, 7414):
                config.write(f'[[proxies]]\nclient_address = "{self.host}:{port}"\npeer_address = "{self.host}:{port + 1}"\n')
        replicas, others, proxies = self.start("replica", range(5)), self.start("sequencer", range(2)), self.start("proxy", range(3))
        near = ("--address", f"{self.host}:7410", "--key", "client.key")
        handles = [self.acquire(f"kept/{number}")["handle"] for number in range(40)]
        self.ask("acquire-gang", handles[0], *(f"kept/member/{number}" for number in range(40)))
        facts = {"handles": handles, "holders": self.holders()}
        self.must("rival-time", "default", "--set", "0s")
        worker = self.acquire("worker")["handle"]
        head = self.ask("acquire", "head", "--ttl", "5s")[0]["handle"]
        for count, words in enumerate((("acquire-gang", head, "worker"), ("acquire", "worker")), 1):
            others.append(self.spawn(*words, "--wait", "60s", *near))
            eventually(lambda count=count: self.ask("get", "worker")[0]["waiter_count"] == count)
        for proxy in proxies[1:]:
            proxy.kill()
        eventually(lambda: self.ask("get", "head", *near)[0]["holders"][0]["remaining_ms"] < 1500)
        self.tidelock("acquire", "head", *near)
        eventually(lambda: self.ask("get", "head", *near)[0]["holders"][0]["remaining_ms"] == 1)
        others.append(self.spawn("release", worker, *near))
        for _ in range(3):
            eventually(lambda: sum(replica.poll() is not None for replica in replicas) >= 3)
            replicas = [replica if replica.poll() is None else self.spawn("replica", str(index)) for index, replica in enumerate(replicas)]
            time.sleep(2)
        for process in replicas + others + proxies:
            process.kill()
            process.wait()
        (self.folder / "facts.json").write_text(json.dumps(facts))
        stored = [name for name in sorted(os.listdir(self.folder)) if not name.endswith((".log", ".toml"))]
        subprocess.run(["tar", "-cJf", ARCHIVE, "-C", self.folder, "--exclude=home-*", *stored], check=True)
        self.skipTest("recorded")

    def setUp(self):
        super().setUp()
        self.config.write_text(self.config.read_text().replace("controllers =", "#"))
        if not ARCHIVE.exists():
            self.record()
        for index in range(5):
            shutil.rmtree(self.folder / f"replica-{index}")
        subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", self.folder], check=True)
        self.facts = json.loads((self.folder / "facts.json").read_text())
        for index in range(5):
            self.must("move-in", str(index))
        self.replicas = self.start("replica", range(5))
        self.start("sequencer", range(2))

    def test_it_comes_back_with_every_lease(self):
        self.assertEqual(self.holders(), self.facts["holders"])
        for handle in self.facts["handles"]:
            self.ask("renew", handle)
        self.assertEqual(self.ask("get", "head")[0]["holders"], [])
        self.acquire("new")
        self.must("wait-healthy", "--timeout", "60s")
        self.assertEqual([replica.poll() for replica in self.replicas], [None] * 5)

    def test_at_its_version_a_corrected_shorten_wait_is_refused(self):
        self.must("wait-healthy", "--timeout", "60s")
        for index in range(3):
            self.replicas[index].kill()
            self.replicas[index].wait()
            shutil.rmtree(self.folder / f"replica-{index}")
        self.start("replica", range(3))
        code = eventually(lambda: re.search(r"accept-loss (--\S+ \S+)", self.tidelock("accept-loss").stderr))
        self.must("accept-loss", *code[1].strip("`").split())
        self.must("shorten-wait", "--longest-ttl", "20m")
        ran = self.tidelock("shorten-wait", "--longest-ttl", "30m")
        self.assertNotEqual(ran.returncode, 0)
        self.assertIn("an earlier `shorten-wait` gave 20m", ran.stderr)
        self.must("shorten-wait", "--longest-ttl", "20m")
        self.must("shorten-wait", "--longest-ttl", "10m")
