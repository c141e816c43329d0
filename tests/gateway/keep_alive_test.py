"""One request renews many leases, and the gateway renews none by itself."""

import time

from calling import LONG, Caller, WithGateway, new_key
from running import eventually


class KeepAlive(WithGateway):
    def setUp(self) -> None:
        super().setUp()
        _, self.one = self.start_gateway("--threads", "1", "--timeout", "50s")

    def hold(self, count: int, prefix: str = "n") -> list[str]:
        handles = []
        for first in range(0, count, 8):
            names = [f"{prefix}/{index:04}" for index in range(first, min(first + 8, count))]
            leases = self.call.must("acquire-all", names=names, ttl_ms=LONG)["leases"]
            handles += [lease["handle"] for lease in leases]
        return handles

    def remaining(self, prefix: str = "n") -> list[int]:
        names, after = [], ""
        while after is not None:
            page = self.call.must("list", prefix=prefix, after=after)
            names, after = names + page["names"], page.get("after")
        return [name["holders"][0]["remaining_ms"] for name in names]

    def test_each_lease_has_its_own_fate_through_a_new_gateway_and_a_used_one(self) -> None:
        handles = self.hold(256)
        self.assertEqual(self.one.must("keep-alive", handles=handles)["kept"], [True] * 256)
        self.call.must("release", handle=handles[0])
        self.must("set-principal", "default", "--admin", "")
        self.call.must("revoke", name="n/0001")
        self.call.must("hand-off", handle=handles[2])
        handles[3] = handles[3][:-16] + "0" * 16  # Its token has a seat, under the right secret.
        handles[5] = handles[4]
        for call in self.one, self.call:
            kept = call.must("keep-alive", handles=handles)["kept"]
            self.assertEqual(kept, [False] * 4 + [True] * 252)
        self.assertEqual(self.one.must("keep-alive", handles=handles[:2])["kept"], [False] * 2)

    def test_a_handle_that_an_adoption_has_spent_is_not_kept(self) -> None:
        for name, adopter in ("here", self.one), ("elsewhere", self.call):
            old = self.one.must("acquire", name=name, ttl_ms=LONG)
            self.assertEqual(self.one.must("keep-alive", handles=[old["handle"]])["kept"], [True])
            self.one.must("hand-off", handle=old["handle"])
            new = adopter.must("adopt", handle=old["saved_handle"])
            turns = [old, new, old, new] if name == "here" else [new, old, new]
            for lease in turns:
                kept = self.one.must("keep-alive", handles=[lease["handle"]])["kept"]
                self.assertEqual(kept, [lease is new], name)

    def test_only_the_leases_that_a_request_names_are_renewed(self) -> None:
        # These fill one group and part of another, whose leases move once the first has room.
        early, late = self.hold(256, "early"), self.hold(100, "n")
        for handles in early, late:
            self.one.must("keep-alive", handles=handles)
        for handle in early[:120]:
            self.call.must("release", handle=handle)
        self.one.must("keep-alive", handles=early)
        eventually(lambda: max(self.remaining()) < LONG - 2000)
        before = self.remaining()
        for _ in range(3):
            self.assertEqual(self.one.must("keep-alive", handles=late[:1])["kept"], [True])
            time.sleep(0.1)
        after = self.remaining()
        self.assertGreater(after[0], before[0])
        self.assertEqual(
            [now <= then for now, then in zip(after, before, strict=True)][1:], [True] * 99
        )

    def test_a_rate_that_is_too_low_for_single_renewals_keeps_them_all(self) -> None:
        self.caller_for("slow", "--hold", "", "--rate", "50")
        slow = Caller(self.one.url, self.folder / "slow.key")
        handles = self.hold(256)
        slow.must("keep-alive", handles=handles)
        began = time.monotonic()
        for _ in range(20):
            self.assertEqual(slow.must("keep-alive", handles=handles)["kept"], [True] * 256)
        self.assertLess(
            time.monotonic() - began, 20 * 256 / 50 / 2
        )  # Half of what the rate allows them.

    def test_a_dead_key_is_refused_as_a_whole(self) -> None:
        self.caller_for("gone", "--hold", "")
        gone, handles = Caller(self.one.url, self.folder / "gone.key"), self.hold(8)
        gone.must("keep-alive", handles=handles)
        self.must("revoke-principal", "gone")
        self.assertEqual(gone("keep-alive", handles=handles)["code"], "unauthenticated")

    def test_an_outage_is_unknown_and_the_next_request_works(self) -> None:
        _, hasty = self.start_gateway("--threads", "1", "--timeout", "500ms")
        handles = self.hold(8)
        eventually(lambda: hasty("keep-alive", handles=handles).status == 200)
        with self.paused("replicas"):
            verdict = hasty("keep-alive", handles=handles).verdict
        self.assertEqual(verdict, (503, "unavailable", "unknown"))
        eventually(lambda: hasty("keep-alive", handles=handles).get("kept") == [True] * 8)

    def test_bad_requests_are_refused(self) -> None:
        lease = self.call.must("acquire", name="a", ttl_ms=LONG)
        good = [lease["handle"]]
        for handles in [], good * 257, [7], ["1-2"], [lease["saved_handle"]], good[0], None:
            self.assertEqual(self.call("keep-alive", handles=handles)["code"], "invalid")
        self.assertEqual(self.call("keep-alive", new_key(), handles=good)["code"], "invalid")
        self.assertEqual(self.call("keep-alive", handles=good, ttl_ms=LONG)["code"], "invalid")
