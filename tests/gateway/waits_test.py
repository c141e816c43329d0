"""A wait keeps its turn when it moves or its gateway pauses, and costs its principal little."""

import re
import signal
import time
import unittest
from http.client import HTTPConnection

from calling import LONG, Answer, Caller, WithGateway, new_key
from running import eventually


class Waits(WithGateway):
    def total_of(self, counter: str) -> float:
        metrics = self.await_answer("metrics", 200, self.operator)
        return sum(map(float, re.findall(rf"(?m)^tidelock_{counter}\S* (\S+)", metrics)))

    def test_idle_waits_leave_most_of_their_principals_rate(self) -> None:
        self.caller_for("fleet", "--hold", "", "--rate", "500")
        _, own = self.start_gateway("--threads", "1")
        call = Caller(own.url, self.folder / "fleet.key")
        for number in range(150):
            self.call.must("acquire", name=f"{number}", ttl_ms=LONG)
            self.addCleanup(call.send("acquire", new_key(), name=f"{number}", wait_ms=LONG).close)
        self.call.await_waiters("149", 1)

        def is_within_rate() -> bool:
            before = self.total_of("calls_total"), self.total_of("calls_over_rate_total")
            time.sleep(2)
            after = self.total_of("calls_total"), self.total_of("calls_over_rate_total")
            return after[0] > before[0] and after[1] == before[1]

        eventually(is_within_rate)
        call.must("acquire", name="free")
        self.assertEqual(call.must("get", name="0")["waiter_count"], 1)

    def test_a_wait_that_has_moved_keeps_its_turn_when_a_long_line_vanishes(self) -> None:
        """The semaphore has room for the crowd and one more. So far back, a waiter that counts on
        notices asks once a second, which is longer than a turn."""
        self.must("set-limit", "confirm_within", "800ms")
        process, first = self.start_gateway()
        key, terms = new_key(), {"name": "a", "ttl_ms": LONG, "wait_ms": LONG, "limit": 501}
        held = self.call.must("acquire", name="a", ttl_ms=LONG)
        _, crowd = self.start_gateway()
        for _ in range(500):
            self.addCleanup(crowd.send("acquire", **terms).close)
        self.call.await_waiters("a", 500)
        self.addCleanup(first.send("acquire", key, **terms).close)
        self.call.await_waiters("a", 501)
        self.addCleanup(self.call.send("acquire", **terms).close)
        self.addCleanup((moved := self.call.send("acquire", key, **terms)).close)
        process.kill()
        time.sleep(0.05)  # So the retry finds the whole crowd ahead of it.
        self.call.must("release", handle=held["handle"])
        self.assertEqual(Answer(moved.getresponse()).status, 200)

    def test_a_wait_keeps_its_turn_after_its_frontend_has_died(self) -> None:
        """As above, the wait is so far back that only a notice tells it of its turn in time."""
        self.must("set-limit", "confirm_within", "800ms")
        _, call = self.start_gateway("--threads", "1")
        terms = {"name": "a", "ttl_ms": LONG, "wait_ms": LONG, "limit": 501}
        held = call.must("acquire", name="a", ttl_ms=LONG)

        def acquire_while_the_first_client_is_busy(**arguments: object) -> HTTPConnection:
            with self.paused("controllers", "sequencers"):
                self.addCleanup(call.send("get", name="a").close)
                time.sleep(0.02)
                self.addCleanup((sent := call.send("acquire", **arguments)).close)
                time.sleep(0.02)
            return sent

        acquire_while_the_first_client_is_busy(name="b").getresponse()  # The gateway adds a client.
        for _ in range(500):
            self.addCleanup(self.call.send("acquire", **terms).close)
        self.call.await_waiters("a", 500)
        wait = acquire_while_the_first_client_is_busy(**terms)
        joined_at = time.monotonic()
        self.call.await_waiters("a", 501)
        self.kill(0, 1, role="sequencers")  # A client may use either one's frontend.
        self.addCleanup(self.call.send("acquire", **terms).close)
        self.call.await_waiters("a", 502)
        time.sleep(max(0, joined_at + 10.05 - time.monotonic()))  # The gateway has just asked.
        self.call.must("release", handle=held["handle"])
        self.assertEqual(Answer(wait.getresponse()).status, 200)

    def test_a_preemptor_whose_victim_was_replaced_joins_a_cleared_line_again(self) -> None:
        call = self.caller_for("preemptors", "--admin", "")
        for name, key in ("bare", None), ("keyed", new_key()):
            victim = call.must("acquire", name=name, ttl_ms=LONG)
            terms = {"name": name, "token": victim["token"], "ttl_ms": LONG, "wait_ms": LONG}
            waits = []
            for each in None, key:
                waits.append(call.send("preempt", each, **terms))
                self.addCleanup(waits[-1].close)
                self.call.await_waiters(name, len(waits))
            call.must("release", handle=victim["handle"])
            won = Answer(waits[0].getresponse())
            self.must("revoke", name, "--waiters")
            self.call.await_waiters(name, 1)
            call.must("renew", handle=won["handle"])
            call.must("release", handle=won["handle"])
            self.assertEqual(Answer(waits[1].getresponse()).status, 200)

    def test_a_gang_whose_queue_is_cleared_is_busy_and_keeps_its_lease(self) -> None:
        self.must("set-principal", "default", "--admin", "")
        self.call.must("acquire", name="member", ttl_ms=LONG)
        job = self.call.must("acquire", name="job", ttl_ms=LONG)["handle"]
        wait = self.call.send("acquire-gang", handle=job, names=["member"], wait_ms=LONG)
        self.addCleanup(wait.close)
        self.call.await_waiters("member", 1)
        self.must("revoke", "member", "--waiters")
        self.assertEqual(Answer(wait.getresponse()).verdict, (409, "busy", "not_executed"))
        self.call.must("renew", handle=job)

    @unittest.expectedFailure
    def test_a_gangs_wait_ends_at_its_principals_max_wait(self) -> None:
        call = self.caller_for("hasty", "--hold", "", "--max-wait", "1s")
        self.call.must("acquire", name="member", ttl_ms=LONG)
        job = call.must("acquire", name="job", ttl_ms=LONG)["handle"]
        wait = self.background.submit(
            call, "acquire-gang", handle=job, names=["member"], wait_ms=LONG
        )
        self.assertEqual(wait.result(timeout=5)["code"], "busy")

    def test_a_wait_whose_place_lapsed_while_its_gateway_was_paused_joins_again(self) -> None:
        process, call = self.start_gateway()
        self.caller_for("admin", "--admin", "")
        call = Caller(call.url, self.folder / "admin.key")
        ways = [(path, key) for path in ("acquire", "preempt") for key in (None, new_key())]
        held, waits = {}, []
        for name, way in zip("abcd", ways, strict=True):
            held[name] = call.must("acquire", name=name, ttl_ms=LONG)
            waits.append(call.send(*way, name=name, ttl_ms=2000, wait_ms=LONG))
            self.addCleanup(waits[-1].close)
            self.call.await_waiters(name, 1)
        process.send_signal(signal.SIGSTOP)
        self.addCleanup(process.send_signal, signal.SIGCONT)
        for lease in held.values():
            self.call.must("release", handle=lease["handle"])
        for name in held:
            self.call.await_waiters(name, 0)
        process.send_signal(signal.SIGCONT)
        self.assertEqual([Answer(wait.getresponse()).status for wait in waits], [200] * 4)

    def test_a_wait_may_be_endless_and_a_line_may_be_empty(self) -> None:
        held = self.call.must("acquire", name="a", ttl_ms=LONG)
        self.assertEqual(self.call.must("waiters", name="a")["waiters"], [])
        waiting = self.background.submit(self.call.must, "acquire", name="a", wait_ms=2**63 - 1)
        self.call.await_waiters("a", 1)
        self.call.must("release", handle=held["handle"])
        self.call.must(
            "acquire-gang", handle=waiting.result()["handle"], names=["b"], wait_ms=2**53
        )
