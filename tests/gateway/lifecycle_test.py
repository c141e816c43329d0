"""A gateway drains when it is stopped, takes a new certificate, and notices lost writes."""

import os
import shutil
import ssl
import subprocess
from unittest import mock

from calling import LONG, Answer, Caller, WithGateway, new_key, refuses_connections
from running import eventually, get


def roll_back(folder, copy):
    """In place, as a volume's snapshot is restored, so that no replica can tell."""
    for file in folder.rglob("*"):
        if not (copy / file.relative_to(folder)).exists():
            file.unlink()
    shutil.copytree(copy, folder, dirs_exist_ok=True)


class Lifecycle(WithGateway):
    def test_sigterm_finishes_requests_and_ends_waits_and_watches(self):
        process, call = self.start_gateway("--threads", "1", "--timeout", "50s")
        held = call.must("acquire", name="a", ttl_ms=LONG)
        key, terms = new_key(), {"name": "a", "ttl_ms": LONG, "wait_ms": LONG}
        waiter = call.send("acquire", key, **terms)
        self.call.await_waiters("a", 1)
        next(events := call.events())

        with self.paused("controllers", "sequencers"):
            self.addCleanup((write := call.send("acquire", name="b")).close)
            self.assertEqual(get(call.url + "healthz")[0], 200)  # So its thread has read the write.
            process.terminate()
            eventually(lambda: refuses_connections(call.address))

        self.assertEqual(Answer(write.getresponse()).status, 200)
        self.assertRaises(ConnectionError, waiter.getresponse)
        self.assertEqual(process.wait(60), 0)
        events.close()
        self.assertEqual(self.call.must("get", name="a")["waiter_count"], 1)
        self.call.must("release", handle=held["handle"])
        self.call.must("acquire", key, **terms)

    def make_certificate(self, name):
        """Returns the settings of a client that trusts only it."""
        make = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=t -keyout {name}.key"
        make += f" -out {name}.pem -addext subjectAltName=IP:{self.host}"
        subprocess.run(make.split(), cwd=self.folder, check=True, capture_output=True)
        return ssl.create_default_context(cafile=self.folder / f"{name}.pem")

    def test_a_new_certificate_is_used_once_its_key_has_come_too(self):
        old, new = self.make_certificate("tls"), self.make_certificate("next")
        _, call = self.start_gateway("--certificate", "tls.pem", "--certificate-key", "tls.key")
        os.replace(self.folder / "next.pem", self.folder / "tls.pem")
        eventually(lambda: "certificate_not_reloaded" in (self.folder / "gateway.log").read_text())
        self.assertEqual(get(call.url + "healthz", tls=old)[0], 200)
        os.replace(self.folder / "next.key", self.folder / "tls.key")
        eventually(lambda: get(call.url + "healthz", tls=new)[0] == 200)


class RolledBack(WithGateway):
    def restart_cluster(self, meanwhile, copy):
        self.up.terminate()
        self.assertEqual(self.up.wait(60), 0)
        for number, folder in enumerate([self.markers, *sorted(self.folder.glob("replica-?"))]):
            meanwhile(folder, self.folder / f"{copy}-{number}")
        self.up = self.spawn("up")

    def put_tokens_ahead_of_the_date(self):
        """Then they do not jump at a restart, which would hide the loss."""
        ahead = {"LD_PRELOAD": os.environ["TOMORROW"], "ASAN_OPTIONS": "verify_asan_link_order=0"}
        with mock.patch.dict(self.environment, ahead):
            self.restart_cluster(shutil.copytree, "unused")
        self.acquire("tomorrow")

    def drive_tokens_past(self, token):
        _, other = self.start_gateway("--timeout", "50s")
        while int(other.must("acquire", name="other", limit=1000)["token"]) <= int(token):
            pass

    def test_no_grant_counts_after_a_stale_one_until_the_identity_ends(self):
        self.put_tokens_ahead_of_the_date()
        self.restart_cluster(shutil.copytree, "unregistered")
        _, call = self.start_gateway("--threads", "1", "--timeout", "50s")
        call.must("acquire", name="first", ttl_ms=LONG)
        self.restart_cluster(shutil.copytree, "registered")
        for _ in range(20):
            lost = call.must("acquire", name="lost", ttl_ms=LONG, limit=1000)
        self.restart_cluster(roll_back, "registered")

        stale = (409, "stale_grant", "unknown")
        self.assertEqual(call("acquire", name="lost", ttl_ms=LONG).verdict, stale)
        eventually(lambda: call.must("get", name="lost")["holders"] == [])
        self.drive_tokens_past(lost["token"])
        self.assertEqual(call("acquire", name="lost", ttl_ms=LONG).verdict, stale)
        # With a key the lease stays, since a gateway that has seen nothing amiss replays the grant.
        key = new_key()
        for _ in range(2):
            self.assertEqual(call("acquire", key, name="keyed", ttl_ms=LONG).verdict, stale)
        token = self.start_gateway()[1].must("acquire", key, name="keyed", ttl_ms=LONG)["token"]
        self.assertTrue(call.must("validate", name="keyed", token=token)["current"])

        self.restart_cluster(roll_back, "unregistered")
        for name in "abc":  # These take the ids that the gateway had.
            self.acquire(name)
        self.drive_tokens_past(lost["token"])
        eventually(lambda: call("acquire", name="lost").status == 200)

    def test_the_floor_and_the_loss_are_those_of_every_thread_and_key(self) -> None:
        self.caller_for("other", "--hold", "")
        self.put_tokens_ahead_of_the_date()
        self.restart_cluster(shutil.copytree, "early")
        _, call = self.start_gateway("--threads", "4", "--timeout", "50s")
        other = Caller(call.url, self.folder / "other.key")
        for _ in range(20):
            lost = call.must("acquire", name="lost", ttl_ms=LONG, limit=1000)
        self.restart_cluster(roll_back, "early")

        key, terms = new_key(), {"name": "lost", "ttl_ms": LONG, "limit": 1000}
        for caller in [other] * 8 + [call] * 8:  # The threads take connections in turn.
            # Each thread gives a 503 when it finds that the roll-back has taken its identity.
            answers = (caller("acquire", key, **terms) for _ in range(100))
            answer = next(each for each in answers if each.status != 503)
            self.assertEqual(answer.verdict, (409, "stale_grant", "unknown"))

        # The loss ends with the identity that saw it, though that key makes no more calls.
        self.restart_cluster(roll_back, "early")
        self.drive_tokens_past(lost["token"])
        eventually(lambda: call("acquire", name="again", limit=1000).status == 200)

    def test_a_new_cluster_with_new_keys_may_have_lower_tokens(self) -> None:
        self.put_tokens_ahead_of_the_date()
        _, call = self.start_gateway("--timeout", "50s")
        old = call.must("acquire", name="a")
        self.up.terminate()
        self.assertEqual(self.up.wait(60), 0)
        for path in [*self.markers.iterdir(), *self.folder.glob("*.key*")]:
            path.unlink()
        for folder in self.folder.glob("replica-?"):
            shutil.rmtree(folder)
        self.must("init", "--first")
        self.spawn("up")
        new = Caller(call.url, self.folder / "client.key").must("acquire", name="a")
        self.assertLess(int(new["token"]), int(old["token"]))
