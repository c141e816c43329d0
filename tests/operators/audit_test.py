"""Who holds a name, who held it, and who changed what."""

import json
import subprocess

from running import Running, eventually


class Audit(Running):
    def test_get_and_the_trail_say_who_held_a_name_and_who_revoked_it(self):
        patient = ("--timeout", "60s", "--json")
        self.must("add-principal", "runners", "runners.key", "--hold", "machine/")
        token = self.acquire("machine/7", "--key", "runners.key")["token"]
        for command in ("get", "list"):
            holder = json.loads(self.must(command, "machine/7", *patient))["holders"][0]
            self.assertEqual((holder["principal"], holder["host"][:4]), ("runners", "127."))

        audit = self.spawn("audit", "trail", *patient, stdout=subprocess.PIPE)
        self.assertIn(b"recording", audit.stdout.readline())
        self.assertEqual(self.tidelock("audit", "trail").returncode, 2)
        self.must("revoke", "machine/7", *patient)
        other = self.acquire("machine/8")
        self.must("release", other["handle"], *patient)
        file = self.folder / "trail" / "audit-00000001.jsonl"
        eventually(lambda: '"released"' in file.read_text())
        audit.terminate()
        self.assertEqual(audit.wait(), 0)

        lines = [json.loads(line) for line in file.read_text().splitlines()]
        self.assertEqual([line["action"] for line in lines if "action" in line], ["init", "add-principal"])
        revoked = next(line for line in lines if line.get("change") == "revoked")
        ask = ("audit", "trail", "--json", "--name", "machine/7", "--at")
        head, tenure = map(json.loads, self.must(*ask, revoked["time"]).splitlines())
        self.assertTrue(head["complete"])
        self.assertEqual((tenure["token"], tenure["principal"], tenure["from"], tenure["revoked_by"]),
                         (token, "runners", holder["time"], "operator"))
        self.assertEqual(self.tidelock(*ask, "2020-01-01T00:00Z").returncode, 1)

        for sample in ('lease_revocations_total{cluster_id="fleet"} 1', 'lease_grants_total{cluster_id="fleet"} 2',
                       'quota_used{cluster_id="fleet",principal="runners",quota="leases"} 1'):
            eventually(lambda sample=sample: sample in self.await_answer("metrics", 200, self.operator))

    def test_the_recorder_sits_out_a_refusal_of_its_key(self):
        self.must("add-principal", "auditor", "auditor.key", "--read", "", "--timeout", "60s")
        audit = self.spawn("audit", "trail", "--key", "auditor.key", stdout=subprocess.PIPE)
        self.assertIn(b"recording", audit.stdout.readline())
        self.must("rotate-principal", "auditor", "next.key", "--grace", "0s", "--timeout", "60s")
        eventually((self.folder / "audit.log").read_text)
        self.acquire("machine/7")
        (self.folder / "next.key").rename(self.folder / "auditor.key")
        file = self.folder / "trail" / "audit-00000001.jsonl"
        eventually(lambda: audit.poll() is not None or "machine/7" in file.read_text())
        self.assertIsNone(audit.poll())

    def test_a_restarted_recorder_sits_out_a_refusal_but_a_new_one_exits(self):
        self.must("add-principal", "resumer", "old.key", "--read", "", "--timeout", "60s")
        first = self.spawn("audit", "resumed", "--key", "old.key", stdout=subprocess.PIPE)
        self.assertIn(b"recording", first.stdout.readline())
        first.terminate()
        first.wait()
        self.must("rotate-principal", "resumer", "new.key", "--grace", "0s", "--timeout", "60s")
        self.assertEqual(self.tidelock("audit", "fresh", "--key", "old.key").returncode, 2)
        audit = self.spawn("audit", "resumed", "--key", "old.key", stdout=subprocess.PIPE)
        eventually(lambda: "key" in (self.folder / "audit.log").read_text())
        (self.folder / "new.key").rename(self.folder / "old.key")
        self.assertIn(b"recording", audit.stdout.readline())
