#!/usr/bin/env python3
"""Makes the calls of cluster version 4 through one interface until SIGTERM, and records what it sends and gets back.

usage: swapper.py python|http|etcd-json|etcd-grpc CONFIG HISTORY_FOLDER AUTHOR SEED

swapper.cc, go/runner and Runner.java use the same keys. checker/history.go describes the events.
"""

import base64
import contextlib
import http.client
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
import urllib.parse
import uuid
from collections import Counter
from pathlib import Path

import tidelock
from runner import OUTCOMES, now
from tidelock import errors

SPACE, GATEWAYS, FRONTS = "audit", (7481, 7482), (2379, 2380)
ANCHOR_TTL, ANCHORED = 2, 3  # Seconds, and records.


class Refused(Exception):
    """The call did nothing."""


class Unknown(Exception):
    """It may have."""


def post(port, path, body, headers, timeout):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request("GET" if body is None else "POST", path, body and json.dumps(body), headers)
        return json.loads(connection.getresponse().read())
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise Unknown from error
    finally:
        connection.close()


class Library:
    """In each interface, a record is its key, value, revision and version. A grant is its name, token, end of belief and release."""

    def __init__(self, config_file, dice):
        config = tidelock.Config.load(config_file)
        config.retry_for = config.resolve_for = dice.choice((0.05, 5))
        self.client = tidelock.Client(config)
        self.space = self.client.space(SPACE)

    @staticmethod
    def ask(call, *arguments, **options):
        try:
            return call(*arguments, **options)
        except (errors.UnknownError, errors.TooLateError) as error:
            raise Unknown from error
        except tidelock.Error as error:
            raise Refused(OUTCOMES.get(type(error))) from error

    @staticmethod
    def records(records):
        return [(each.key.decode(), each.value.decode(errors="replace"), each.revision, each.version) for each in records]

    def commit(self, puts, guards, **condition):
        guards = [tidelock.Guard(*guard) for guard in guards.items()]
        return self.ask(self.space.commit, puts=puts, guards=guards, **condition).revision

    def list(self, prefix):
        return self.records(self.ask(self.space.list, prefix).records)

    def watch(self, prefix):
        watch = self.ask(self.space.watch, prefix)
        while True:
            with contextlib.suppress(errors.NotExecutedError):
                yield self.records(watch.next(wait=0.2))

    def acquire_some(self, names, count, ttl_ms, value):
        leases = self.ask(self.client.acquire_all, names, count=count, ttl=ttl_ms / 1000, value=value.encode(), auto_renew=False)
        return [(each.name, each.token, int(max(each.safe_until, 0) * 1e9), lambda each=each: self.ask(each.release)) for each in leases]


class Http:
    """A write has an idempotency key, and is retried through either gateway. A third of the first attempts hang up at once."""

    def __init__(self, config_file, dice):
        self.dice, self.bearer = dice, {"Authorization": "Bearer " + Path(config_file).with_name("client.key").read_text().strip()}

    def ask(self, path, body=None):
        headers, end = self.bearer | ({"Idempotency-Key": f"{int(time.time())}-{uuid.uuid4()}"} if body else {}), time.monotonic() + 8
        timeout = self.dice.choice((0.002, 2, 2))
        while time.monotonic() < end:
            with contextlib.suppress(Unknown):
                answer = post(self.dice.choice(GATEWAYS), f"/v1/{path}", body, headers, timeout)
                if answer.get("code") == "stale_grant":
                    break
                if "code" not in answer:
                    return answer
                if answer.get("outcome") != "unknown":
                    raise Refused(answer["code"])
            timeout = 2
            time.sleep(0.02)
        raise Unknown

    def commit(self, puts, guards):
        body = {"space": SPACE, "puts": [{"key": key, "value": value} for key, value in puts.items()],
                "guards": [{"key": key, "revision": str(revision)} for key, revision in guards.items()]}
        return int(self.ask("commit-records", body)["revision"])

    def list(self, prefix):
        answer = self.ask("list-records?" + urllib.parse.urlencode({"space": SPACE, "prefix": prefix}))
        return [(each["key"], each["value"], int(each["revision"]), each["version"]) for each in answer["records"]]

    def acquire_some(self, names, count, ttl_ms, value):
        sent, answer = now(), self.ask("acquire-all", {"names": names, "count": count, "ttl_ms": ttl_ms, "value": value})
        return [(each["name"], int(each["token"]), sent + answer["safe_for_ms"] * 1_000_000,
                 lambda each=each: self.ask("release", {"handle": each["handle"]})) for each in answer["leases"]]


def encoded(text):
    return base64.b64encode(text.encode()).decode()


def prefixed(prefix):
    return {"key": encoded(prefix), "range_end": encoded(prefix[:-1] + chr(ord(prefix[-1]) + 1))}


class EtcdJson:
    """Each call goes to either front, once. No error of etcd's says that a call did nothing."""

    def __init__(self, _, dice):
        self.dice = dice

    def ask(self, path, body):
        answer = post(self.dice.choice(FRONTS), f"/v3/{path}", body, {}, 3)
        if "code" in answer or "error" in answer:
            raise Unknown
        return answer.get("result", answer)

    @staticmethod
    def records(kvs):
        return [(base64.b64decode(each["key"]).decode(), base64.b64decode(each["value"]).decode(errors="replace"),
                 int(each["mod_revision"]), int(each["version"])) for each in kvs]

    def commit(self, puts, guards, anchor="0"):
        answer = self.ask("kv/txn", {
            "compare": [{"key": encoded(key), "target": "MOD", "mod_revision": str(revision)} for key, revision in guards.items()],
            "success": [{"request_put": {"key": encoded(key), "value": encoded(value), "lease": anchor}} for key, value in puts.items()]})
        if not answer.get("succeeded"):
            raise Refused
        return int(answer["header"]["revision"])

    def list(self, prefix):
        return self.records(self.ask("kv/range", prefixed(prefix)).get("kvs", []))


class EtcdGrpc(EtcdJson):
    def __init__(self, _, dice):
        import grpc
        from etcd3 import etcdrpc
        from google.protobuf import json_format
        self.dice, self.grpc, self.rpc, self.json = dice, grpc, etcdrpc, json_format
        options = [("grpc.max_reconnect_backoff_ms", 200), ("grpc.initial_reconnect_backoff_ms", 100)]
        self.channels = [grpc.insecure_channel(f"127.0.0.1:{port}", options) for port in FRONTS]

    def call(self, service, method, body, streams=False, timeout=3):
        request = self.json.ParseDict(body, getattr(self.rpc, f"{method}Request")())
        stub = getattr(getattr(self.rpc, f"{service}Stub")(self.dice.choice(self.channels)), method)
        try:
            for answer in stub(iter([request]), timeout) if streams else [stub(request, timeout)]:
                yield self.json.MessageToDict(answer, preserving_proto_field_name=True)
        except self.grpc.RpcError as error:
            raise Unknown from error

    def ask(self, path, body):
        service, method = {"kv/txn": ("KV", "Txn"), "kv/range": ("KV", "Range"), "lease/grant": ("Lease", "LeaseGrant"),
                           "lease/keepalive": ("Lease", "LeaseKeepAlive"), "lease/revoke": ("Lease", "LeaseRevoke")}[path]
        for answer in self.call(service, method, body, streams=method == "LeaseKeepAlive"):
            return answer
        raise Unknown

    def watch(self, prefix):
        """It resumes at either front, at least every 2 s."""
        after = int(self.ask("kv/range", prefixed(prefix))["header"]["revision"])
        while True:
            with contextlib.suppress(Unknown):
                for answer in self.call("Watch", "Watch", {"create_request": prefixed(prefix) | {"start_revision": after + 1}}, True, 2):
                    if answer.get("canceled"):
                        return
                    changes = self.records(event["kv"] for event in answer.get("events", []))
                    after = changes[-1][2] if changes else after
                    yield changes
            time.sleep(0.02)
            yield []


class Swapper:
    """Each public method is one turn."""

    words, lock = itertools.count(), threading.Lock()

    def __init__(self, interface, history, author, dice, stop):
        self.interface, self.history, self.author, self.dice, self.stop = interface, history, author, dice, stop
        self.label, self.seen = self._word(), {}

    def _word(self):
        return f"{self.author}.{next(self.words)}"

    def _add(self, op, name, sent, ended=None, **fields):
        line = json.dumps({"op": op, "name": name, "client": self.label, "sent": sent, "ended": ended or now(), **fields})
        with self.lock:
            self.history.write(line + "\n")

    def _show(self, op, sent, record, **fields):
        key, value, revision, version = record
        word = value.partition(" ")[0]
        whole = value == f"{word} " * (len(value) // (len(word) + 1))
        self._add(op, key, sent, value=word if whole else "torn", size=len(value), token=revision, revision=version, **fields)

    def swap(self):
        key, word, sent = f"record/{self.dice.randrange(4)}", self._word(), now()
        for record in self.interface.list(key) or [(key, "", 0, 0)]:
            self._show("record_read", sent, record)
        value, swaps = f"{word} " * self.dice.choice((1, 1, 1, 300)), self.dice.random() < 0.7
        op, revision, sent = "put", 0, now()
        try:
            revision = self.interface.commit({key: value}, {key: record[2]} if swaps else {})
        except Refused:
            op = "put_refused"
        except Unknown:
            op = "put_unknown"
        self._add(op, key, sent, value=word, size=len(value), swaps=swaps, presented=record[2] * swaps, token=revision)

    def pair(self):
        """Two records that only ever change together."""
        sent, value = now(), f"{self._word()} " * self.dice.choice((1, 100))
        if records := self.interface.list("pair/"):
            self._add("pair_read", "pair/", sent, holders=[{"token": each[2], "value": each[1][:40]} for each in records])
        self.interface.commit({"pair/a": value, "pair/b": value}, {})

    def watch(self):
        watcher = self._word()
        with contextlib.suppress(errors.HistoryGoneError):
            for changes in self.interface.watch("record/"):
                for change in changes:
                    self._show("record_change", now(), change, watcher=watcher)
                if self.stop.is_set():
                    return

    def take_some(self):
        """Of the names of contender.cc. No name that it was not given may show its value."""
        names = [f"contested/{now() // 5_000_000_000}/{number}" for number in self.dice.sample(range(12), 5)]
        count, terms = self.dice.randint(1, 3), {"value": self._word(), "ttl_ms": 500}
        grants, others, sent = [], "not_executed", now()
        try:
            grants = self.interface.acquire_some(names, count, **terms)
            self._add("pool", terms["value"], sent, holder_count=count, tokens=[token for name, token, *_ in grants if name in names])
        except Refused:
            pass
        except Unknown:
            others = "unknown"
        since, terms = now(), terms | {"limit": 1}
        for name in {*names} - {name for name, *_ in grants}:
            self._add("acquire", name, sent, since, outcome=others, **terms)
        for name, token, until, release in grants:
            self._add("acquire", name, sent, since, outcome="done", token=token, safe_until=until, **terms)
            if since < (until := min(until, now())):
                self._add("belief", name, since, until, token=token, limit=1)
            outcome, released = "done", now()
            try:
                release()
            except Refused as refusal:
                outcome = "gone" if refusal.args[0] == "gone" else "not_executed"
            except Unknown:
                outcome = "unknown"
            self._add("release", name, released, outcome=outcome, presented=token, **terms)

    def write_on_an_ended_lease(self):
        library, name = self.interface, f"duty/{self._word()}"
        lease = library.ask(library.client.acquire, name, ttl=5)
        library.commit({"if-held": name}, {}, if_held=(name, lease.token))
        library.ask(lease.release)
        self._add("gave_up", name, now(), presented=lease.token)
        sent = now()
        library.commit({"if-held": name}, {}, if_held=(name, lease.token))
        self._add("conditional", name, sent, presented=lease.token)

    def _grant(self):
        """Gives an anchor, and when it can first expire."""
        sent = now()
        return self.interface.ask("lease/grant", {"TTL": ANCHOR_TTL})["ID"], self._lasts_until(sent)

    @staticmethod
    def _lasts_until(sent):
        return sent + ANCHOR_TTL * 990_000_000 - 1_000_000

    def anchor(self):
        """It is kept alive for a while, often at the last moment. Then it is revoked, or read until it has expired."""
        def note(count):
            self._add("anchor_read", prefix, sent, holder_count=count, size=ANCHORED, safe_until=until, ttl_ms=ANCHOR_TTL * 1000)
            return count
        etcd, prefix, (anchor, until) = self.interface, f"anchor/{self._word()}/", self._grant()
        etcd.commit({f"{prefix}{part}": "anchored" for part in range(ANCHORED)}, {}, anchor)
        for _ in range(self.dice.randrange(3)):
            time.sleep(self.dice.choice((0.1, 1, ANCHOR_TTL * self.dice.uniform(0.95, 1.02))))
            with contextlib.suppress(Unknown):
                sent = now()
                if note(ANCHORED * (int(etcd.ask("lease/keepalive", {"ID": anchor}).get("TTL", 0)) > 0)):
                    until = self._lasts_until(sent)
        if self.dice.random() < 0.3:
            sent, until = now(), 0
            with contextlib.suppress(Unknown):
                etcd.ask("lease/revoke", {"ID": anchor})
                note(0)
        empty = 0
        while empty < 3 and not self.stop.wait(0.05):
            with contextlib.suppress(Unknown):
                sent = now()
                empty += not note(len(etcd.list(prefix)))

    def watch_anchors(self):
        with contextlib.suppress(errors.HistoryGoneError):
            for changes in self.interface.watch("anchor/"):
                deletions = Counter((key.rpartition("/")[0], revision) for key, _, revision, version in changes if not version)
                for (name, revision), count in deletions.items():
                    self._add("anchor_deleted", name + "/", now(), token=revision, holder_count=count, size=ANCHORED)
                if self.stop.is_set():
                    return

    def lock_with_etcd(self):
        """It believes for as long as its anchor must last. One holder in ten dies believing."""
        etcd, (anchor, until) = self.interface, self._grant()
        with contextlib.suppress(Unknown):
            etcd.ask("lock/lock", {"name": encoded("lock"), "lease": anchor})
            since, dies = now(), self.dice.random() < 0.1
            time.sleep(0.02)
            if since < (until := until if dies else min(until, now())):
                self._add("belief", "duty/etcd-lock", since, until, limit=1)
            if dies:
                return
        etcd.ask("lease/revoke", {"ID": anchor})


INTERFACES = {"python": (Library, "swap swap pair watch take_some take_some write_on_an_ended_lease watch_anchors"),
              "http": (Http, "swap pair take_some"),
              "etcd-json": (EtcdJson, "swap pair anchor anchor anchor lock_with_etcd lock_with_etcd lock_with_etcd"),
              "etcd-grpc": (EtcdGrpc, "swap pair watch anchor anchor anchor")}


def main(kind, config, folder, author, seed):
    def repeat(swapper, turn):
        while not stop.wait(swapper.dice.uniform(0, 0.1)):
            with contextlib.suppress(Refused, Unknown):
                getattr(swapper, turn)()

    def crash(failure):
        traceback.print_exception(failure.exc_value)
        os._exit(1)
    stop, (interface, turns), threading.excepthook = threading.Event(), INTERFACES[kind], crash
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    with Path(folder, f"{author}.jsonl").open("x") as history:
        threads = []
        for number, turn in enumerate(turns.split()):
            dice = random.Random(f"{seed} {kind} {number}")
            threads.append(threading.Thread(target=repeat, args=(Swapper(interface(config, dice), history, author, dice, stop), turn)))
            threads[-1].start()
        for thread in threads:
            thread.join()
        history.write('{"op":"end"}\n')


if __name__ == "__main__":
    main(*sys.argv[1:])
