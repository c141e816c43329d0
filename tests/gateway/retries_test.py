"""Idempotency keys, and what the gateway says when it cannot know."""

import json
import re
import struct
import subprocess
import time

from calling import LONG, Caller, WithGateway, new_key
from running import ROOT, eventually


class Keys(WithGateway):
    def test_a_retry_through_another_gateway_returns_the_original_result(self):
        _, other = self.start_gateway()
        secrets = [self.call.bearer]

        def twice(operation, **arguments):
            secrets.append(key := new_key())
            first, second = (
                self.call(operation, key, **arguments),
                other(operation, key, **arguments),
            )
            self.assertEqual((first, first.replayed, second.replayed), (second, False, True))
            return first

        lease = twice("acquire", name="visible", ttl_ms=LONG)
        twice("renew", handle=lease["handle"])
        ticket = twice("transfer", handle=lease["handle"])["ticket"]
        handle = twice("redeem", ticket=ticket, ttl_ms=LONG)["handle"]
        self.assertEqual(self.call("acquire", refused := new_key(), name="visible").status, 409)
        self.assertEqual(twice("release", handle=handle).status, 200)
        self.assertEqual(
            other("acquire", refused, name="visible").verdict, (409, "busy", "not_executed")
        )
        names = [f"{index:x}".ljust(44 if index < 12 else 43, "x") for index in range(16)]
        largest = twice("acquire-all", names=names, value="v" * 256, ttl_ms=LONG, limit=1000)
        self.assertEqual(len({each["handle"][-16:] for each in largest["leases"]}), 16)

        self.must("backup", "backup")
        self.up.terminate()
        self.assertEqual(self.up.wait(), 0)
        files = [f for f in self.folder.rglob("*") if f.is_file() and f.suffix != ".key"]
        stored = b"".join(file.read_bytes() for file in files)
        self.assertTrue(b"visible" in stored)
        halves = [each[-16:] for each in (lease["handle"], ticket, handle)]
        for secret in [
            *map(str.encode, secrets + halves),
            *(struct.pack("<Q", int(h, 16)) for h in halves),
        ]:
            self.assertFalse(secret in stored, secret)

    def test_a_retry_outlives_its_gateway_its_leader_and_its_principals_key(self):
        process, doomed = self.start_gateway()
        key, terms = new_key(), {"name": "a", "ttl_ms": LONG, "limit": 5}
        self.addCleanup(doomed.send("acquire", key, **terms).close)
        (holder,) = eventually(lambda: self.call.must("get", name="a")["holders"])
        process.kill()
        self.must("rotate-principal", "default", "client.key", "--grace", "0s")
        self.assertEqual(
            self.call("acquire", key, **terms).verdict, (401, "unauthenticated", "unknown")
        )
        self.kill(self.leader())

        call = Caller(self.call.url, self.folder / "client.key")
        lease = call.must("acquire", key, **terms)
        self.assertEqual(lease["token"], holder["token"])
        call.must("release", handle=lease["handle"])
        self.assertEqual(call.must("get", name="a")["holders"], [])

    def test_a_retried_wait_keeps_its_place_in_line(self):
        process, doomed = self.start_gateway()
        key, terms = new_key(), {"name": "a", "ttl_ms": LONG, "wait_ms": LONG}
        held = self.call.must("acquire", **terms)
        self.addCleanup(doomed.send("acquire", key, **terms).close)
        self.call.await_waiters("a", 1)
        retry = self.background.submit(self.call.must, "acquire", key, **terms)
        later = self.background.submit(self.call.must, "acquire", **terms)
        self.call.await_waiters("a", 2)
        time.sleep(0.5)
        process.kill()
        self.assertEqual(self.call.must("get", name="a")["waiter_count"], 2)
        self.call.must("release", handle=held["handle"])
        lease = retry.result(60)

        again = self.call.must("acquire", key, **terms)
        self.assertEqual((again["handle"], again["safe_for_ms"]), (lease["handle"], 593_999))
        self.call.must("release", handle=lease["handle"])
        self.assertGreater(int(later.result(60)["token"]), int(lease["token"]))

    def test_a_key_serves_one_request_of_one_principal(self):
        self.call.must("acquire", key := new_key(), name="a", ttl_ms=LONG)
        reused = self.call("acquire", key, name="b", ttl_ms=LONG)
        self.assertEqual(reused.verdict, (422, "idempotency_key_reused", "not_executed"))
        other = self.caller_for("other", "--hold", "", "--max-results", "1")
        self.assertEqual(other("acquire", key, name="a", ttl_ms=LONG)["code"], "busy")
        self.assertEqual(other("acquire", new_key(), name="b").verdict, (429, "full", "unknown"))

        now = int(time.time())
        for bad in (
            "x" * 30,
            f"{now}-short",
            f"{now}000-{'x' * 20}",
            f"5-{'x' * 20}",
            f"{now + 600}-{'x' * 20}",
        ):
            self.assertEqual(self.call("acquire", bad, name="b")["code"], "invalid")
        self.assertEqual(self.call.must("get", name="b")["holders"], [])

    def test_in_an_outage_not_executed_and_unknown_stay_distinct(self):
        _, used = self.start_gateway("--threads", "1", "--timeout", "300ms")
        _, unused = self.start_gateway("--threads", "1", "--timeout", "300ms")
        eventually(lambda: used("acquire", name="first", limit=1000).status == 200)
        with self.paused("replicas"):
            sent = used("acquire", name="sent", ttl_ms=LONG)
            unsent = unused("acquire", name="unsent", ttl_ms=LONG)
            keyed = unused("acquire", key := new_key(), name="keyed", ttl_ms=LONG)
        self.assertEqual(sent.verdict, (503, "unavailable", "unknown"))
        self.assertEqual(unsent.verdict, (503, "unavailable", "not_executed"))
        self.assertEqual(keyed.verdict, (503, "unavailable", "unknown"))

        eventually(lambda: unused("acquire", key, name="keyed", ttl_ms=LONG).status == 200)
        self.assertEqual(self.call.must("get", name="unsent")["holders"], [])
        eventually(lambda: self.call("acquire", name="sent").status == 200)  # It was given back.

    def test_the_manuals_example_prints_one_grant_though_its_first_attempts_fail(self) -> None:
        process, down = self.start_gateway()
        process.terminate()
        process.wait(60)
        blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/gateway.md").read_text(), re.S)
        script = blocks[0].partition("lease=")[0] + next(b for b in blocks if "Idempotency" in b)
        script = script.replace("http://127.0.0.1:7481/", down.url)
        script = script.replace("local/client.key", "notepad.key")
        (self.folder / "notepad.key").write_bytes(f"{down.bearer}\r\n".encode("utf-8-sig"))
        example = self.spawn("-ec", script, program="bash", stdout=subprocess.PIPE)
        eventually(lambda: "connect" in (self.folder / "-ec.log").read_text())
        with self.paused("replicas"):
            self.spawn("gateway", "--listen", "{}:{}".format(*down.address), "--timeout", "500ms")
            eventually(lambda: (self.folder / "lease.json").exists())
        self.call.must("release", handle=json.loads(example.stdout.read())["handle"])


class NewCluster(WithGateway):
    """The cluster grants nothing until the test ends its pause."""

    def must(self, *words: str) -> str:
        return super().must(*(word for word in words if word != "--first"))

    def await_answer(self, path: str, status: int, bearer: str | None = None) -> None:
        eventually(lambda: "is new" in self.tidelock("acquire", "probe").stderr)

    def test_a_wait_that_is_retried_after_the_pause_gets_a_handle_that_works(self) -> None:
        key, terms = new_key(), {"name": "a", "ttl_ms": LONG, "wait_ms": 1}
        self.assertIn("is new", self.call("acquire", key, **terms)["error"])
        self.must("shorten-wait", "--longest-ttl", "100ms")
        eventually(lambda: self.call("acquire", name="probe").status == 200)
        lease, replay = (self.call.must("acquire", key, **terms) for _ in range(2))
        self.assertEqual(lease["handle"], replay["handle"])
        self.call.must("renew", handle=lease["handle"])


class RefusedPreemption(WithGateway):
    def setUp(self) -> None:
        super().setUp()
        admin, key = self.caller_for("admin", "--admin", ""), new_key()
        terms = {"name": "a", "if_held_name": "scheduler", "if_held_token": "5"}
        self.first, self.retry = (admin("preempt", key, **terms) for _ in range(2))
        self.assertEqual(self.first.verdict, (412, "condition_failed", "not_executed"))

    def test_the_retry_of_a_refused_preemption_gets_the_first_outcome(self) -> None:
        self.assertEqual(self.retry.verdict, self.first.verdict)
        self.assertTrue(self.retry.replayed)

    def test_one_that_has_revoked_a_holder_stays_unknown(self) -> None:
        admin, key = Caller(self.call.url, self.folder / "admin.key"), new_key()
        victim = self.call.must("acquire", name="a", ttl_ms=LONG)
        term = self.call.must("acquire", name="scheduler", ttl_ms=LONG)
        terms = {"name": "a", "if_held_name": "scheduler", "if_held_token": term["token"]}
        first = self.background.submit(admin, "preempt", key, **terms)
        self.call.await_waiters("a", 1)
        for lease in term, victim:
            self.call.must("release", handle=lease["handle"])
        for answer in first.result(60), admin("preempt", key, **terms):
            self.assertEqual(answer.verdict, (412, "condition_failed", "unknown"))
