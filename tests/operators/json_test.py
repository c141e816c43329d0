"""N34: with `--json`, each line of every command's standard output is an object, and so is each failure."""

import json
import re

from running import Running, eventually

WORKLOAD = """
name = "brief"
seconds = 1
warmup_seconds = 0
[[clients]]
name = "readers"
count = 1
ops_per_second = 20
mix = { get = 1 }
keys = { prefix = "b/", count = 3, zipf = 0 }
ttl_ms = [3000, 3000]
"""


class Json(Running):
    def setUp(self):
        super().setUp()
        self.commands = set(re.findall(r"(?m)^  ([a-z][a-z-]+)  ", self.must("--help")))
        self.tried = {"up"}

    def objects_in(self, text, words):
        self.tried.add(words[0])
        for line in text.splitlines():
            self.assertRegex(line, r"^\{.*\}$", words)
        return [json.loads(line) for line in text.splitlines()]

    def says(self, *words):
        """Whether it succeeds or not."""
        ran = self.tidelock(words[0], "--json", *map(str, words[1:]))
        objects = self.objects_in(ran.stdout, words)
        self.assertTrue(objects or ran.returncode == 0, words)
        return objects[0] if objects else {}

    def streams(self, *words):
        output = self.folder / f"{words[0]}.out"
        with output.open("w") as file:
            process = self.spawn(words[0], "--json", *words[1:], stdout=file)
        log = self.folder / f"{words[0]}.log"
        eventually(lambda: output.read_text() + log.read_text())
        process.terminate()
        process.wait()
        self.objects_in(output.read_text(), words)

    def test_every_command_reports_a_mistake_as_an_object(self):
        (self.folder / "bad.toml").write_text("=")
        for command in sorted(self.commands):
            with self.subTest(command):
                self.assertIn("error", self.says(command, "--no-such-flag"))
                self.assertIn("error", self.says(command, "--config", "bad.toml"))

    def test_every_command_prints_only_objects(self):
        handle, other, third = (self.acquire(name)["handle"] for name in "abc")
        (self.folder / "brief.toml").write_text(WORKLOAD)
        host = self.host
        for line in f"""
            acquire d; acquire a; acquire-all e f; acquire-all a g; run h -- true; run a --wait 0s -- true
            renew {handle}; set-value {handle} --value v; acquire-gang {handle} m/1 m/2; gang a; gang none
            why a; why none; get a; get none; get a --waiters; list; list none; validate a 1; validate a {handle.split("-")[0]}
            transfer {other}; redeem {other}; hand-off {third}; adopt {third}; release {handle}; renew {handle}
            cordon i; acquire i; uncordon i; revoke d; revoke none; preempt j; resign none
            add-space s; add-space s; set-space s --rate 9; put-record s k v; put-record s k v --if-revision 0; spaces
            get-record s k; get-record s none; list-records s; delete-record s k; add-space t; remove-space t
            status; wait-healthy; failover; wait-healthy; handover; wait-healthy; pass; members; limits
            set-limit max_wait 1h; upgrade status; upgrade finalize; backup copy; check-backup copy; restore copy
            trust-disks; accept-loss; shorten-wait --longest-ttl 1m; init; move-in 0; replace 9
            add-principal p p.key --read x; principals; set-principal p --rate 100; rotate-principal p q.key
            write-principal-key p r.key; rival-time p --set 10s; confirm-principal p; revoke-principal p; write-role-keys
            replica 0; sequencer 0; controller 0; proxy 0; spare 0
            bench brief.toml --config tidelock.toml --timeline timeline.csv; bench-draw timeline.csv
            bench-merge missing.toml --listen {host}:7430; bench-share {host}:no-port
            add-proxy {host}:7420 {host}:7421; remove-proxy 0; add-sequencer {host}:7422 {host}:7423; remove-sequencer 2
            add-replica {host}:7400 --data more; remove-replica 9; retire-cluster-key; rotate-cluster-key
        """.replace(";", "\n").strip().splitlines():
            with self.subTest(line.strip()):
                self.says(*line.split())
        for line in ("acquire k --hold", "campaign l", "observe c", "watch --initial", "audit trail",
                     "watch-records s --initial",
                     f"monitor --listen {host}:0", f"gateway --listen {host}:0", f"etcd --space s --listen {host}:0"):
            with self.subTest(line):
                self.streams(*line.split())
        self.says("audit", "trail", "--name", "c")
        self.assertEqual(self.tried, self.commands)
