"""A cluster that a release's program left at a power cut, and that program's backup of it.

usage: stored_cluster.py RELEASE[-half-finalized]
"""

import base64
import contextlib
import errno
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import unittest
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "operators"))
from running import Configured, eventually, get  # noqa: E402

HERE = Path(__file__).resolve().parent
TIMELY = {"remaining_ms", "old_key_ms", "clients", "results"}  # These change by themselves.


class StoredCluster(Configured):
    archive = HERE / "0.2.0/cluster.tar.xz"
    backup_holds = "55 leases, 2 principals"
    serves_at = 3  # Its cluster version, or the one that it is lifted to.
    not_stored: tuple[str, ...] = ("*.log", "*.toml")

    def launch(self):
        servers = [("replica", index) for index in range(5)] + [("sequencer", 0), ("sequencer", 1)]
        return [self.spawn(role, str(index)) for role, index in servers]

    def start(self):
        processes = self.launch()
        eventually(lambda: self.status()["serving"])
        return processes

    def ask(self, *words):
        return [json.loads(line) for line in self.must(*words, "--timeout", "60s", "--json").splitlines()]

    def fill(self):
        """Gives the handles of the leases."""
        for name in ("runners", "leaked"):
            self.ask("add-principal", name, f"{name}.key", "--hold", "job/", "--max-leases", "77")
        # Enough for a snapshot. What follows is only in the journal.
        leases = [self.acquire(f"job/{number}", "--key", "runners.key", "--value", "v" * 250) for number in range(50)]
        eventually(lambda: all(replica["counters"]["snapshots_taken"] for replica in self.status()["replicas"]))
        leases += [self.acquire("shared", "--limit", "3", "--value", str(number)) for number in range(3)]
        self.acquire("revoked")
        self.ask("revoke", "revoked")
        self.ask("rotate-principal", "runners", "runners-new.key")
        self.ask("revoke-principal", "leaked")
        return [lease["handle"] for lease in leases]

    def observe(self) -> dict[str, object]:
        return {"list": self.ask("list"), "principals": self.ask("principals")}

    def record(self):
        tuning = "tuning = { snapshot_after_bytes = 20000, usual_segments = 2, spare_segments = 1, tick_interval = '100ms',"
        self.config.write_text(self.config.read_text().replace("tuning = {", tuning).replace("controllers =", "#"))
        servers = self.start()
        facts = {"handles": self.fill(), "ticket": self.ask("transfer", self.acquire("moving")["handle"])[0]["ticket"]}
        self.must("rotate-cluster-key")
        facts |= self.observe()
        stored = self.folder / "stored"
        time.sleep(0.5)
        for process in servers:
            process.kill()
            process.wait()
        shutil.copytree(self.folder, stored, ignore=shutil.ignore_patterns(*self.not_stored))
        self.start()
        self.must("backup", stored / "backup")
        self.pack(stored, facts)

    def pack(self, stored, facts):
        (stored / "facts.json").write_text(json.dumps(facts))
        subprocess.run(["tar", "-cJf", self.archive, "-C", stored, "--exclude=home-*", *sorted(os.listdir(stored))], check=True)
        self.doCleanups()

    def setUp(self):
        if os.environ.get("GOLDEN_RECORDS") and not self.archive.exists():
            super().setUp()
            self.record()
        super().setUp()
        self.unpack(self.archive)

    def unpack(self, archive):
        self.remove_disks()
        self.new_clusters_file = self.config.read_text()
        subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", self.folder], check=True)
        self.facts = json.loads((self.folder / "facts.json").read_text())
        self.last_token = max(holder["token"] for name in self.facts["list"] for holder in name["holders"])

    def remove_disks(self):
        for index in range(5):
            shutil.rmtree(self.folder / f"replica-{index}")

    def assert_includes(self, now, then, changed=TIMELY):
        """A later release may print more fields."""
        if isinstance(then, dict):
            for key in then.keys() - changed:
                self.assert_includes(now[key], then[key], changed)
        elif isinstance(then, list):
            for pair in zip(now, then, strict=True):
                self.assert_includes(*pair, changed)
        else:
            self.assertEqual(now, then)

    def move_in(self) -> None:
        for index in range(5):
            self.must("move-in", str(index))

    def test_it_starts_with_every_lease_token_handle_and_key(self):
        self.move_in()
        self.start()
        self.assert_whole()

    def kill_at_first_writes(self, victims):
        """The first writes of a start are its election's promises and its lift. Each round lets more through, until it serves."""
        def last_write():
            with contextlib.suppress(FileNotFoundError):
                return max(file.stat().st_mtime_ns for file in self.folder.glob("replica-*/*"))

        def has_served():
            return "state=stamping" in (self.folder / "sequencer.log").read_text()

        self.move_in()
        servers = self.launch()
        writes = 0
        while not has_served():
            writes += 1 + writes // 2
            self.assertLess(writes, 1000, "the cluster never served")
            limit = time.monotonic() + 10
            for _ in range(writes):
                seen = last_write()
                while last_write() == seen and not has_served() and time.monotonic() < limit:
                    time.sleep(0.0002)
            for index in victims:
                servers[index].kill()
            for index in victims:
                servers[index].wait()
                servers[index] = self.spawn("replica", str(index))
        eventually(lambda: self.status()["serving"])
        self.assert_whole()

    def test_it_is_whole_if_a_majority_is_killed_as_it_starts(self):
        self.kill_at_first_writes((0, 1, 2))

    def test_it_is_whole_if_every_replica_is_killed_as_it_starts(self):
        self.kill_at_first_writes(range(5))

    def assert_whole(self):
        for command in ("list", "principals"):
            self.assert_includes(self.ask(command), self.facts[command])
        for handle in self.facts["handles"]:
            self.ask("renew", handle)
        for key in ("runners.key", "runners-new.key"):
            self.ask("get", "job/1", "--key", key)
        self.assertIn("revoked", self.tidelock("get", "job/1", "--key", "leaked.key", "--timeout", "60s").stderr)
        self.assertGreater(self.ask("redeem", self.facts["ticket"])[0]["token"], self.last_token)
        self.assert_serves_at_version(self.serves_at)

    def assert_serves_at_version(self, version):
        if not os.environ.get("GOLDEN_RECORDS"):
            eventually(lambda: json.loads(self.tidelock("upgrade", "status", "--json").stdout)["cluster_version"] == version)

    def test_its_backup_is_restored(self):
        self.assertIn(self.backup_holds, self.must("check-backup", "backup"))
        self.remove_disks()
        for key in self.folder.glob("*.key"):
            key.unlink()
        self.config.write_text(self.new_clusters_file)
        self.must("restore", "backup")
        self.start()
        self.assert_includes(self.ask("principals"), self.facts["principals"], TIMELY | {"leases", "waiters"})
        self.assert_serves_at_version(5)


class StoredClusterOfVersion2(StoredCluster):
    """It also has logged limits and members, role keys, a trail, and the file that its commands saved."""

    archive = HERE / "0.3.0/cluster.tar.xz"
    backup_holds = "98 leases, 2 principals"
    not_stored = ("*.log", "*.toml.*")
    logged_host = "127.0.3.1"
    questions = [("gang", "gang"), ("get", "gang"), ("get", "machine/0"),
                 ("audit", "trail", "--name", "gang"), ("audit", "trail", "--name", "revoked")]

    @classmethod
    def setUpClass(cls) -> None:
        """The cluster's log names its addresses, so runs that share a network must take turns."""
        turn = cls.enterClassContext(socket.socket(socket.AF_UNIX))
        while not turn.getsockname():
            try:
                turn.bind("\0tidelock-stored-cluster")
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                time.sleep(0.1)

    def unpack(self, archive: Path) -> None:
        super().unpack(archive)
        self.config.write_text(self.config.read_text().replace(self.facts["markers"], str(self.markers)))

    def record(self) -> None:
        self.config.write_text(self.config.read_text().replace(self.host, self.logged_host))
        self.move_in()
        super().record()

    def trail(self) -> str:
        return "".join(file.read_text() for file in sorted(self.folder.glob("trail/*.jsonl")))

    def fill(self) -> list[str]:
        self.recorder = self.spawn("audit", "trail")
        eventually(lambda: "listing_ends" in self.trail())
        job = self.acquire("gang")["handle"]
        self.ask("acquire-gang", job, *(f"machine/{number}" for number in range(40)))
        self.ask("cordon", "machine/0", "--reason", "bad fan")
        self.must("set-limit", "max_leases", "12345")
        self.must("add-proxy", f"{self.logged_host}:7410", f"{self.logged_host}:7411")
        self.spawn("proxy", "0")
        handles = super().fill()
        self.ask("set-value", job, "--value", "running")
        return [*handles, job]

    def observe(self) -> dict[str, object]:
        handed_off = self.acquire("handed-off")
        self.ask("hand-off", handed_off["handle"])
        eventually(lambda: "handed-off" in self.trail())
        self.recorder.terminate()
        self.recorder.wait()
        return super().observe() | {"markers": str(self.markers), "handed_off": handed_off,
                                    "answers": [self.ask(*question) for question in self.questions]}

    def test_it_keeps_what_version_2_adds(self) -> None:
        self.move_in()
        self.start()
        self.assert_includes([self.ask(*question) for question in self.questions], self.facts["answers"])
        eventually(lambda: "12345" in self.tidelock("limits").stdout)
        handed_off = self.facts["handed_off"]
        self.assertEqual(self.ask("adopt", handed_off["handle"])[0]["token"], handed_off["token"])

        self.acquire("later")
        self.spawn("audit", "trail")
        eventually(lambda: '"later"' in self.trail())
        self.assertNotIn("gap_in", self.trail())

        elsewhere = self.folder / "proxy"
        elsewhere.mkdir()
        for file in ("tidelock.toml", "proxy.key"):
            shutil.copy(self.folder / file, elsewhere)
        self.spawn("proxy", "0", "--config", elsewhere / "tidelock.toml")
        eventually(lambda: "in-service" in json.dumps(self.status()["proxies"]))


class StoredClusterOfVersion3(StoredClusterOfVersion2):
    """It also has a waiter, and a gang that waits."""

    archive = HERE / "0.4.0/cluster.tar.xz"
    backup_holds = "99 leases, 2 principals"
    questions = [*StoredClusterOfVersion2.questions, ("gang", "second-gang")]

    def observe(self) -> dict[str, object]:
        job = self.acquire("second-gang")["handle"]
        for name, words in (("job/0", ("acquire", "job/0", "--ttl", "10m")), ("machine/1", ("acquire-gang", job, "machine/1"))):
            waiter = self.spawn(*words, "--wait", "1h")
            eventually(lambda name=name: self.ask("get", name)[0]["waiter_count"])
            waiter.kill()
        return super().observe()


class StoredClusterOfVersion4(StoredClusterOfVersion3):
    """It also has records, some of them in a snapshot and some only in compact batches, and an anchor."""

    archive = HERE / "0.5.0/cluster.tar.xz"
    serves_at = 4
    records = ("list-records", "jobs", "job/")
    questions = [*StoredClusterOfVersion3.questions, records, ("list-records", "jobs", "anchored"), ("rival-time", "runners")]

    def etcd(self, path: str, **body: object) -> dict:
        url = f"http://127.0.0.1:{self.front_port}"
        eventually(lambda: get(f"{url}/health")[0] == 200)
        with urllib.request.urlopen(f"{url}/v3/{path}", json.dumps(body).encode(), timeout=60) as answer:
            return json.load(answer)

    def open_front(self) -> subprocess.Popen:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.front_port = probe.getsockname()[1]
        return self.spawn("etcd", "--space", "jobs", "--listen", f"127.0.0.1:{self.front_port}")

    def fill(self) -> list[str]:
        self.ask("add-space", "jobs")
        for number in range(20):
            self.ask("put-record", "jobs", f"job/{number}", "v" * 200 * number or "first")
        return super().fill()

    def observe(self) -> dict[str, object]:
        self.ask("put-record", "jobs", "job/1", "changed" * 300)
        self.ask("delete-record", "jobs", "job/2")
        self.ask("rival-time", "runners", "--set", "7s")
        front = self.open_front()
        self.etcd("lease/grant", ID=17, TTL=600)
        self.etcd("kv/put", key=base64.b64encode(b"anchored").decode(), lease=17)
        front.terminate()
        return super().observe()

    def test_its_anchor_still_ends_its_record(self) -> None:
        self.move_in()
        self.start()
        self.open_front()
        self.assertEqual(self.etcd("lease/timetolive", ID=17)["grantedTTL"], "600")
        self.must("get-record", "jobs", "anchored")
        self.etcd("lease/revoke", ID=17)
        self.assertEqual(self.tidelock("get-record", "jobs", "anchored", "--timeout", "60s").returncode, 1)

    def test_its_backup_is_restored(self) -> None:
        super().test_its_backup_is_restored()
        self.must("write-principal-key", "default", "client.key")
        stored = self.facts["answers"][self.questions.index(self.records)]
        self.assert_includes(self.ask(*self.records), stored, {"revision"})  # A restore gives every record a new one.


class HalfFinalized:
    """The archive's release took over the `earlier` cluster. Its `finalize` reached three disks of five before a power cut."""

    def record(self) -> None:
        self.unpack(self.earlier)
        self.config.write_text(self.config.read_text().replace("controllers =", "#"))
        self.move_in()
        servers = self.start()
        servers += [self.spawn("proxy", "0") for _ in self.status()["proxies"]]
        self.ask("list")
        leader = self.status()["leader"]
        lagging = [f"replica-{index}" for index in range(5) if index != leader][:2]
        stored = self.folder / "stored"
        for process in servers:
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        for disk in lagging:
            shutil.copytree(self.folder / disk, stored / disk)
        for process in servers:
            process.send_signal(signal.SIGCONT)
        eventually(lambda: self.tidelock("upgrade", "finalize").returncode == 0)
        for process in servers:
            process.kill()
            process.wait()
        shutil.copytree(self.folder, stored, dirs_exist_ok=True, ignore=shutil.ignore_patterns("stored", *lagging, *self.not_stored))
        self.pack(stored, self.facts | {"markers": str(self.markers)})


class HalfFinalizedFromVersion1(HalfFinalized, StoredCluster):
    earlier = StoredCluster.archive
    archive = HERE / "0.4.0/half-finalized-from-0.2.0.tar.xz"


class HalfFinalizedFromVersion2(HalfFinalized, StoredClusterOfVersion2):
    earlier = StoredClusterOfVersion2.archive
    archive = HERE / "0.4.0/half-finalized-from-0.3.0.tar.xz"


class HalfFinalizedFromVersion3(HalfFinalized, StoredClusterOfVersion3):
    earlier = StoredClusterOfVersion3.archive
    archive = HERE / "0.5.0/half-finalized-from-0.4.0.tar.xz"
    serves_at = 4


if __name__ == "__main__":
    cases = {"0.2.0": StoredCluster, "0.3.0": StoredClusterOfVersion2, "0.4.0": StoredClusterOfVersion3,
             "0.5.0": StoredClusterOfVersion4, "0.2.0-half-finalized": HalfFinalizedFromVersion1,
             "0.3.0-half-finalized": HalfFinalizedFromVersion2, "0.4.0-half-finalized": HalfFinalizedFromVersion3}
    unittest.main(defaultTest=cases[sys.argv.pop(1)].__name__)
