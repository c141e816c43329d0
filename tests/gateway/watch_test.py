"""N46: a watch misses nothing while gateways and servers die."""

import contextlib
import http.client
import itertools
import threading

from calling import LONG, WithGateway, new_key
from running import eventually


class UnderFaults(WithGateway):
    def take(self, name):
        key = new_key()
        return eventually(
            lambda: (got := self.call("acquire", key, name=name, ttl_ms=LONG)).status == 200 and got
        )

    def release(self, lease):
        eventually(
            lambda: self.call("release", handle=lease["handle"]).get("code") in (None, "gone")
        )

    def write(self, stop):
        """It keeps every third lease, so that a copy has something to get wrong."""
        for number in itertools.takewhile(lambda _: not stop.wait(0.005), itertools.count()):
            lease = self.take(f"w/{number}")
            self.written.append(("granted", lease["token"]))
            if number % 3:
                self.release(lease)
                self.written.append(("released", lease["token"]))
        self.written.append(("granted", self.take("w/last")["token"]))

    def follow(self, events, seen):
        """Whenever the stream ends, it resumes through the newest gateway."""
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for event in events:
                    seen += [event] if "revision" in event else []
                    if event.get("name") == "w/last":
                        return seen
            events = self.resume(seen[-1]["revision"])

    def resume(self, revision):
        def attempt():
            events = self.gateway.events({"Last-Event-ID": revision}, prefix="w/")
            with contextlib.suppress(
                OSError, http.client.HTTPException, StopIteration, AssertionError
            ):
                return itertools.chain([next(events)], events)

        return eventually(attempt)

    def await_writes(self):
        count = len(self.written)
        eventually(
            lambda: len(self.written) > count + 30 or (self.writer.done() and self.writer.result())
        )

    def test_a_watch_and_a_copy_are_exact(self):
        self.written, stop = [], threading.Event()
        self.addCleanup(stop.set)
        process, self.gateway = self.start_gateway()
        events = self.gateway.events(prefix="w/")
        watcher = self.background.submit(self.follow, events, [next(events)])
        self.writer = self.background.submit(self.write, stop)
        self.await_writes()

        copy, events = set(), self.gateway.events(prefix="w/", initial="true")
        while "exact_from" not in (event := next(events)):
            copy |= {holder["token"] for holder in event["holders"]}
        copier = self.background.submit(self.follow, events, [event])

        for role, key in (("replicas", "leader"), ("sequencers", "sequencer")):
            self.await_writes()
            self.kill(
                eventually(lambda key=key: (now := self.status())[key] is not None and now)[key],
                role=role,
            )
            self.await_writes()
            doomed, (process, self.gateway) = process, self.start_gateway()
            doomed.kill()
        self.await_writes()
        stop.set()
        self.writer.result(60)

        changes = [
            (event["kind"], event["token"]) for event in watcher.result(60) if "kind" in event
        ]
        self.assertEqual(changes, self.written)
        for event in copier.result(60):
            if "kind" in event:
                (copy.add if event["kind"] == "granted" else copy.discard)(event["token"])
        released = {token for kind, token in self.written if kind == "released"}
        self.assertEqual(copy, {token for _, token in self.written} - released)
