"""A caller that gives up on an acquire or a preemption leaves nothing behind."""

from calling import LONG, WithGateway, new_key
from running import eventually

ASKED = {"name": "a", "ttl_ms": LONG, "wait_ms": LONG}


class Cancel(WithGateway):
    def counts(self) -> tuple[int, int]:
        info = self.call.must("get", name="a")
        return info["holder_count"], info["waiter_count"]

    def test_a_grant_whose_answer_was_not_read_is_released_through_another_gateway(self) -> None:
        self.must("set-principal", "default", "--admin", "")
        _, other = self.start_gateway()
        for operation in "acquire", "preempt":
            held = self.call.must("acquire", name="a", ttl_ms=LONG)
            waiting = self.call.send(operation, key := new_key(), **ASKED)
            self.call.await_waiters("a", 1)
            self.call.must("release", handle=held["handle"])
            eventually(lambda: self.counts() == (1, 0))
            waiting.close()
            other.must(f"cancel-{operation}", key, **ASKED)
            self.assertEqual(self.counts(), (0, 0))

    def test_a_place_is_left_though_its_attempt_still_waits(self) -> None:
        held = self.call.must("acquire", name="a", ttl_ms=LONG)
        waiter = self.background.submit(self.call, "acquire", key := new_key(), **ASKED)
        self.call.await_waiters("a", 1)
        self.call.must("cancel-acquire", key, **ASKED)
        self.assertEqual(self.counts(), (1, 0))
        self.call.must("release", handle=held["handle"])
        self.assertEqual(waiter.result()["code"], "busy")
        self.assertEqual(self.counts(), (0, 0))

    def test_a_request_that_it_overtakes_never_runs(self) -> None:
        for asked in ASKED, {"name": "a"}:
            self.call.must("cancel-acquire", key := new_key(), **asked)
            self.assertEqual(self.call("acquire", key, **asked)["outcome"], "not_executed")
            self.assertEqual(self.counts(), (0, 0))

    def test_it_touches_no_other_lease(self) -> None:
        self.call.must("acquire", key := new_key(), **ASKED)
        self.assertEqual(self.call("cancel-acquire", **ASKED)["code"], "invalid")
        self.assertEqual(
            self.call("cancel-acquire", key, name="a")["code"], "idempotency_key_reused"
        )
        self.call.must("cancel-acquire", new_key(), **ASKED)
        self.assertEqual(self.counts(), (1, 0))
        self.call.must("cancel-acquire", key, **ASKED)
        self.call.must("acquire", name="a", ttl_ms=LONG)
        self.call.must("cancel-acquire", key, **ASKED)
        self.assertEqual(self.counts(), (1, 0))
