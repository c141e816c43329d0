"""The gateway's operations, its callers' rights, and its OpenAPI file."""

import json
import re
import subprocess
import time

from calling import (
    LONG,
    SPEC,
    SPEC_FILE,
    Caller,
    WithGateway,
    described_arguments,
    new_key,
)
from running import ROOT, eventually, get


def changes(events):
    return (event for event in events if "kind" in event)


class Operations(WithGateway):
    def use_the_schedulers_operations(self):
        call, must = self.call, self.call.must
        term = must("acquire", name="leader", ttl_ms=LONG)["token"]

        def led(operation, **arguments):
            """It fails under a wrong condition, and runs once under the right one and its key."""
            arguments |= {"if_held_name": "leader"}
            refused = call(operation, if_held_token="1", **arguments)
            outcome = "unknown" if operation == "cordon" else "not_executed"
            self.assertEqual(refused.verdict, (412, "condition_failed", outcome))
            answer = must(operation, key := new_key(), if_held_token=term, **arguments)
            again = must(operation, key, if_held_token=term, **arguments)
            self.assertEqual((again.replayed, again.get("handle")), (True, answer.get("handle")))
            return answer

        terms = {"ttl_ms": LONG, "limit": 1}
        for value in ({"value": "v"}, {"value_base64": "/w=="}):
            lease = led("acquire", name="s/1", wait_ms=LONG, **terms, **value)
            led("renew", handle=lease["handle"], ttl_ms=LONG)
            ticket = led("transfer", handle=lease["handle"])["ticket"]
            lease = led("redeem", ticket=ticket, ttl_ms=LONG, **value)
            led("release", handle=lease["handle"])
            (lease,) = led("acquire-all", names=["s/1"], **terms, **value)["leases"]
            for path in "renew", "release", "transfer", "hand-off":
                self.assertEqual(call(path, handle=lease["saved_handle"])["code"], "invalid")
            led("hand-off", handle=lease["handle"])
            adopted = led("adopt", handle=lease["saved_handle"])
            self.assertEqual(adopted["token"], lease["token"])
            self.assertEqual(call("renew", handle=lease["handle"])["code"], "gone")
            must("set-value", handle=adopted["handle"], value="other")
            led("set-value", handle=adopted["handle"], **value)
            (holder,) = must("get", name="s/1")["holders"]
            self.assertEqual(holder, holder | value | {"token": lease["token"]})
            asked = {"name": "s/1", "token": lease["token"], "wait_ms": LONG} | terms | value
            preemptor = self.background.submit(led, "preempt", **asked)
            call.await_waiters("s/1", 1)
            self.assertEqual(call("renew", handle=adopted["handle"])["code"], "revoked")
            must("release", handle=adopted["handle"])
            must("release", handle=preemptor.result()["handle"])
            asked |= {"if_held_name": "leader", "if_held_token": term}
            must("cancel-preempt", new_key(), **asked)
            del asked["token"]
            must("acquire", key := new_key(), **asked)
            must("cancel-acquire", key, **asked)

        self.assertTrue(led("cordon", name="s/1", reason="fan")["changed"])
        busy = call("acquire", name="s/1")["busy"]
        self.assertEqual((busy["cordon"], busy["holder_count"], busy["holders"]), ("fan", 0, []))
        led("revoke", name="s/1", token="1")
        led("revoke-waiters", name="s/1")
        self.assertTrue(led("uncordon", name="s/1")["changed"])

        lease = must("acquire", name="s/1", ttl_ms=6000)
        answer = call("adopt", handle=lease["handle"])
        self.assertEqual(answer.status, 202)
        while answer.status == 202:
            time.sleep(min(answer["retry_after_ms"], 200) / 1000)
            answer = call("adopt", ticket=answer["ticket"])
        self.assertGreater(int(answer["token"]), int(lease["token"]))

    def use_gangs(self):
        call, must = self.call, self.call.must
        names = [f"gang/{i:04}" for i in range(2000)]  # More than the usual limit on a body.
        job, rival = (must("acquire", name=name, ttl_ms=LONG) for name in ("gang", "gang-rival"))
        asked = {"handle": job["handle"], "names": names, "wait_ms": LONG, "if_held_name": "gang"}
        self.assertEqual(
            call("acquire-gang", if_held_token="1", **asked)["code"], "condition_failed"
        )
        gang = must("acquire-gang", if_held_token=job["token"], **asked)
        self.assertEqual([member["name"] for member in gang["members"]], names)
        self.assertEqual(must("acquire-gang", if_held_token=job["token"], **asked), gang)
        self.assertEqual(must("gang", name="gang"), gang)
        busy = call("acquire-gang", handle=rival["handle"], names=names[:2])
        self.assertEqual(busy.verdict, (409, "busy", "not_executed"))

        shell = self.spawn(
            "acquire-gang", rival["handle"], "--wait", "10m", "--timeout", "60s", *names[:2]
        )
        (waiter,) = eventually(lambda: must("waiters", name=names[0], after="1").get("waiters"))
        self.assertEqual(waiter["principal"], "default")
        self.assertRegex(must("get", name=names[0])["holders"][0]["host"], r"^127\S+ via 127")
        must("release", handle=job["handle"])
        self.assertEqual(shell.wait(), 0)
        self.assertIn("size=2 ready=2", self.must("gang", "gang-rival", "--timeout", "60s"))
        must("release", handle=rival["handle"])

    def test_every_operation_and_argument_works_as_the_openapi_file_says(self):
        call, must = self.call, self.call.must
        lease = must("acquire", name="a+b", ttl_ms=LONG, wait_ms=1, limit=1, value='é"\n')
        self.assertEqual(lease["safe_for_ms"], LONG - LONG // 100 - 1)
        busy = call("acquire", name="a+b")
        self.assertEqual(busy.verdict, (409, "busy", "not_executed"))
        self.assertEqual(busy["busy"]["holders"][0]["value"], 'é"\n')
        renewed = must("renew", handle=lease["handle"], ttl_ms=100_000)
        self.assertEqual(renewed["safe_for_ms"], 98_999)
        self.assertEqual(must("keep-alive", handles=[lease["handle"]])["kept"], [True])
        self.must("renew", lease["handle"])  # A handle works from any client.

        for value in ({"value": "v"}, {"value_base64": "/w=="}):
            old, ticket = lease, must("transfer", handle=lease["handle"])["ticket"]
            lease = must("redeem", ticket=ticket, ttl_ms=LONG, **value)
            (holder,) = must("get", name="a+b", after=old["token"])["holders"]
            self.assertEqual(holder, holder | value | {"token": lease["token"]})
        self.assertFalse(must("validate", name="a+b", token=old["token"])["current"])
        self.assertTrue(must("validate", name="a+b", token=lease["token"])["current"])

        self.assertEqual(must("revoke", name="a+b", token=old["token"])["holders"], 0)
        self.assertEqual(must("revoke", name="a+b")["holders"], 1)
        self.assertEqual(call("renew", handle=lease["handle"])["code"], "revoked")
        waiter = self.background.submit(call, "acquire", name="a+b", wait_ms=LONG)
        call.await_waiters("a+b", 1)
        self.assertEqual(must("revoke-waiters", name="a+b"), {"removed": 1, "left": 0})
        self.assertEqual(waiter.result()["code"], "busy")
        must("release", handle=lease["handle"])
        self.assertEqual(
            call("release", handle=lease["handle"]).verdict, (410, "gone", "not_executed")
        )

        must("acquire", name="m/0", ttl_ms=LONG, value_base64="AA==")
        must("acquire-all", names=["m/1", "m/2"], ttl_ms=LONG, limit=2, value="v")
        both = must("acquire-all", names=["m/2", "m/3"], ttl_ms=LONG, limit=2, value_base64="")
        must("release", handle=both["leases"][1]["handle"])
        some = must("acquire-all", names=["m/0", "n/1", "m/1", "n/2", "n/3"], count=2)["leases"]
        self.assertEqual([lease["name"] for lease in some], ["n/1", "n/2"])
        for lease in some:
            must("release", handle=lease["handle"])
        page = must("list", prefix="m/", after="m/0")
        self.assertEqual(
            [(n["name"], n["holder_count"]) for n in page["names"]], [("m/1", 1), ("m/2", 2)]
        )

        self.use_the_schedulers_operations()
        self.use_gangs()
        self.assertEqual(
            call.used, {each for each in described_arguments() if "record" not in each[0]}
        )
        source = "".join(file.read_text() for file in (ROOT / "src/gateway").glob("*.cc"))
        self.assertEqual(set(re.findall(r'"(/[a-z][^" ]*)"', source)), set(SPEC["paths"]))
        self.assertEqual(get(call.url + "openapi.yaml"), (200, SPEC_FILE.read_text()))
        self.assertEqual(get(call.url + "healthz"), (200, "ok\n"))

    def setUp(self):
        super().setUp()
        self.must("set-principal", "default", "--admin", "")

    def test_it_is_ready_only_while_it_reaches_a_frontend(self):
        _, idle = self.start_gateway()
        eventually(lambda: get(idle.url + "readyz") == (200, "ok\n"))
        self.assertEqual(
            [each["dropped"]["other_version"] for each in self.reports("sequencers")], [0, 0]
        )
        self.up.terminate()
        eventually(lambda: get(idle.url + "readyz")[0] == 503)
        self.assertEqual(get(idle.url + "healthz")[0], 200)

    def test_the_first_example_of_the_manual_works(self):
        script = re.search(r"```sh\n(.*?)```", (ROOT / "docs/gateway.md").read_text(), re.S)[1]
        script = script.replace("http://127.0.0.1:7481/", self.call.url).replace("local/", "")
        output = subprocess.check_output(["bash", "-ec", script], cwd=self.folder, text=True)
        granted, renewed, seen, released = map(json.loads, output.splitlines())
        self.assertEqual(renewed["safe_for_ms"], 29699)
        self.assertEqual(seen["holders"][0]["token"], granted["token"])
        self.assertEqual(released, {})

    def test_curl_holds_a_lease_over_tls_which_is_required_off_loopback(self):
        self.assertIn("in the clear", self.tidelock("gateway", "--listen", "0.0.0.0:0").stderr)
        make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=t -keyout tls.pem -out chain.pem"
        subprocess.run(
            [*make.split(), "-addext", f"subjectAltName=IP:{self.host}"],
            cwd=self.folder,
            check=True,
            capture_output=True,
        )
        _, call = self.start_gateway("--certificate", "chain.pem", "--certificate-key", "tls.pem")
        curl = [
            "curl",
            "-sS",
            "--cacert",
            "chain.pem",
            "-H",
            f"authorization: bearer {call.bearer}",
        ]
        curl += ["-H", "Expect: 100-continue", "-H", "Transfer-Encoding: chunked"]
        curl += ["-d", '{"name": "a", "ttl_ms": 600000}', *[call.url + "v1/acquire"] * 2]
        granted, busy = map(json.loads, subprocess.check_output(curl, cwd=self.folder).splitlines())
        self.assertEqual(busy["busy"]["holders"][0]["token"], granted["token"])

    def test_a_watch_streams_changes_and_resumes(self):
        events = self.call.events(prefix="w/")
        start = next(events)["revision"]
        self.call.must("acquire", name="other")
        self.call.must("acquire", name="w/1", ttl_ms=100, value="\n\nevent: error")
        granted, expired = next(changes(events)), next(changes(events))
        self.assertEqual((granted["value"], expired["kind"]), ("\n\nevent: error", "expired"))
        self.assertEqual(next(changes(self.call.events(prefix="w/", after=start))), granted)
        resumed = self.call.events({"Last-Event-ID": granted["revision"]}, prefix="w/", after=start)
        self.assertEqual(next(changes(resumed)), expired)
        self.assertEqual(self.call("watch", after="1").verdict[:2], (410, "history_gone"))

    def test_a_watch_can_begin_with_the_holders(self):
        names = [f"i/{number:02}" for number in range(20)]
        held = [self.call.must("acquire", name=n, ttl_ms=LONG, value="v" * 200) for n in names]
        events = self.call.events(prefix="i/", initial="true")
        self.assertEqual([next(events)["name"] for _ in names], names)
        self.assertIn("exact_from", next(events))
        self.call.must("release", handle=held[3]["handle"])
        self.assertEqual(next(changes(events))["name"], names[3])
        self.assertEqual(
            self.call("watch", initial="true", after="1").verdict[:2], (400, "invalid")
        )


class Contenders(WithGateway):
    def test_callers_of_one_thread_share_a_semaphore_and_wait_in_order(self):
        process, call = self.start_gateway("--threads", "1")
        terms = {"name": "s", "limit": 2, "ttl_ms": LONG}
        _, lease = call.must("acquire", **terms), call.must("acquire", **terms)
        self.assertEqual(
            call("acquire", wait_ms=50, **terms).verdict, (409, "busy", "not_executed")
        )
        waiters, began = [], time.monotonic()
        for count in range(1, 5):
            waiters.append(self.background.submit(call.must, "acquire", wait_ms=LONG, **terms))
            call.await_waiters("s", count)
        for waiter in waiters[:3]:
            self.assertFalse(waiter.done())
            call.must("release", handle=lease["handle"])
            lease = waiter.result()
            waited_ms = (time.monotonic() - began) * 1000
            self.assertTrue(LONG * 0.99 <= lease["safe_for_ms"] <= LONG * 0.99 + waited_ms, lease)

        events = call.events()
        next(events)
        process.terminate()  # With a wait and a watch in progress.
        self.assertEqual(process.wait(60), 0)

    def test_many_callers_at_once_each_get_their_own_answer(self):
        def hold(index):
            lease = self.call.must("acquire", name=f"n/{index}", ttl_ms=LONG - index)
            seen = self.call.must("get", name=f"n/{index}")["holders"][0]
            return lease["ttl_ms"] == LONG - index and seen["token"] == lease["token"]

        self.assertEqual(list(self.background.map(hold, range(300))), [True] * 300)

    def test_nothing_is_kept_up_for_a_silent_caller(self):
        connection = self.call.send("acquire", name="idle", ttl_ms=300)
        self.assertEqual(connection.getresponse().status, 200)
        eventually(lambda: self.call.must("get", name="idle")["holder_count"] == 0)
        connection.close()

        lease = self.call.must("acquire", name="a", ttl_ms=LONG)
        connection = self.call.send("acquire", name="a", ttl_ms=LONG, wait_ms=LONG)
        self.call.await_waiters("a", 1)
        connection.close()
        self.call.await_waiters("a", 0)
        self.call.must("release", handle=lease["handle"])
        self.call.must("acquire", name="a")


class Principals(WithGateway):
    def test_a_caller_has_its_principals_rights_and_quotas(self):
        call = self.caller_for("runners", "--hold", "m/", "--max-leases", "1", "--max-ttl", "5m")
        call.must("acquire", name="m/1", ttl_ms=300_000)
        self.assertEqual(call("acquire", name="m/2").verdict, (429, "full", "not_executed"))
        for answer in (
            call("acquire", name="payroll"),
            call("acquire", name="m/2", ttl_ms=LONG),
            call("revoke", name="m/1"),
            call("list"),
            call("watch"),
        ):
            self.assertEqual(answer.verdict, (403, "denied", "not_executed"))

    def test_only_a_key_in_force_works(self):
        refused = (401, "unauthenticated", "not_executed")
        old = self.caller_for("runners", "--hold", "")
        handle = old.must("acquire", name="a", ttl_ms=LONG)["handle"]
        self.must("rotate-principal", "runners", "runners.key", "--grace", "0s")
        self.assertEqual(old("renew", handle=handle).verdict, refused)
        new = Caller(old.url, self.folder / "runners.key")
        new.must("renew", handle=handle)
        events = new.events()
        next(events)
        self.must("revoke-principal", "runners")
        self.assertEqual(new("renew", handle=handle).verdict, refused)
        self.assertEqual(list(events)[-1]["code"], "unauthenticated")

        good = self.call.bearer
        forged = good[:45] + ("A" if good[45] != "A" else "B") + good[46:]
        for bearer in (
            "",
            "junk",
            good[:-9],
            f"{good[:40]} {good[40:]}",
            forged,
            (self.folder / "cluster.key").read_text(),
        ):
            new.bearer = bearer.strip()
            self.assertEqual(new("release", handle=handle).verdict, refused)
            self.assertEqual(new("get", name="a").verdict, refused)
