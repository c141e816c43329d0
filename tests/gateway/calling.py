"""Calls real gateways, and checks every exchange against the OpenAPI file."""

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import time
import urllib.parse
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jsonschema
import yaml
from running import ROOT, Running, eventually

SPEC_FILE = ROOT / "src/gateway/openapi.yaml"
SPEC = yaml.safe_load(SPEC_FILE.read_text())
SCHEMAS = SPEC["components"]["schemas"]
# Users must allow for new fields in an answer, but the file must describe all of today's.
for described in SCHEMAS.values():
    if described["type"] == "object":
        described["additionalProperties"] = False
LONG = 600_000
EVENT_SCHEMAS = {
    "change": "Change",
    "progress": "Progress",
    "error": "Failure",
    "holders": "NameInfo",
    "loaded": "Progress",
    "commit": "RecordChanges",
}


def conform(value, schema):
    if isinstance(schema, str):
        schema = SCHEMAS[schema]
    jsonschema.Draft4Validator({"allOf": [schema], "components": SPEC["components"]}).validate(
        value
    )


def schema_of(part):
    return part["content"]["application/json"]["schema"]


def described_arguments():
    for path, methods in SPEC["paths"].items():
        if "post" in methods:
            schema = schema_of(methods["post"]["requestBody"])["$ref"].split("/")[-1]
            yield from ((path, name) for name in SCHEMAS[schema]["properties"])
        elif not path.startswith("/v1/watch"):
            yield from ((path, each["name"]) for each in methods["get"].get("parameters", []))


def new_key():
    return f"{int(time.time())}-{uuid.uuid4()}"


def refuses_connections(address):
    with socket.socket() as probe:
        return probe.connect_ex(address) != 0


def has_stopped(pid):
    return all(") T " in stat.read_text() for stat in Path(f"/proc/{pid}/task").glob("*/stat"))


class Answer(dict):
    def __init__(self, response):
        super().__init__(json.loads(response.read()))
        self.status = response.status
        self.replayed = response.getheader("Idempotent-Replayed") == "true"
        if self.status != 200:
            conform(self, "AdoptionPending" if self.status == 202 else "Failure")

    @property
    def verdict(self):
        return self.status, self.get("code"), self.get("outcome")


class Caller:
    def __init__(self, url, key_file):
        self.url, self.bearer = url, key_file.read_text().strip()
        parts = urllib.parse.urlsplit(url)
        self.address = parts.hostname, parts.port
        self.used = set()  # Each path and argument of the calls that have succeeded.

    def send(self, operation, key=None, /, headers=None, **arguments):
        connection = http.client.HTTPConnection(*self.address, timeout=60)
        headers = {"Authorization": f"Bearer {self.bearer}"} | (headers or {})
        headers |= {"Idempotency-Key": key} if key else {}
        path = f"/v1/{operation}"
        if "post" in SPEC["paths"][path]:
            connection.request("POST", path, json.dumps(arguments), headers)
        else:
            query = urllib.parse.urlencode(arguments, quote_via=urllib.parse.quote)
            connection.request("GET", f"{path}?{query}", None, headers)
        return connection

    def __call__(self, operation, key=None, /, **arguments):
        connection = self.send(operation, key, **arguments)
        answer = Answer(connection.getresponse())
        connection.close()
        if answer.status == 200:
            (described,) = SPEC["paths"][f"/v1/{operation}"].values()
            conform(answer, schema_of(described["responses"]["200"]))
            if "requestBody" in described:
                conform(arguments, schema_of(described["requestBody"]))
            self.used |= {(f"/v1/{operation}", name) for name in arguments}
        return answer

    def must(self, operation, key=None, /, **arguments):
        answer = self(operation, key, **arguments)
        assert answer.status == 200, answer
        return answer

    def events(self, headers=None, operation="watch", **arguments):
        with self.send(operation, headers=headers, **arguments).getresponse() as response:
            assert response.getheader("Content-Type") == "text/event-stream", response.read()
            fields = {}
            for line in response:
                if line != b"\n":
                    fields.update([line.decode().rstrip("\n").split(": ", 1)])
                    continue
                if fields.pop("", None):  # A comment.
                    continue
                kind, data = fields["event"], json.loads(fields["data"])
                conform(data, EVENT_SCHEMAS[kind])
                assert fields.get("id") == data.get("revision")
                fields = {}
                yield data

    def await_waiters(self, name, count):
        eventually(lambda: self.must("get", name=name)["waiter_count"] == count)


class WithGateway(Running):
    """`self.call` goes to the gateway of `tidelock up`."""

    def setUp(self):
        super().setUp()
        self.call = Caller(self.announced["gateway"], self.folder / "client.key")
        self.background = ThreadPoolExecutor(32)
        self.addCleanup(self.background.shutdown, wait=False)

    def start_gateway(self, *flags):
        """Its configuration is in a folder with no key."""
        bare = self.folder / "bare/tidelock.toml"
        bare.parent.mkdir(exist_ok=True)
        bare.write_text(self.config.read_text())
        log = self.folder / "gateway.log"
        before = len(log.read_text()) if log.exists() else 0
        process = self.spawn("gateway", "--config", bare, "--listen", f"{self.host}:0", *flags)
        url = eventually(lambda: re.search(r'url="?([^" ]+)', log.read_text()[before:]))[1]
        return process, Caller(url, self.folder / "client.key")

    @contextlib.contextmanager
    def paused(self, *roles):
        """Name the controllers before the sequencers, or they would replace those."""
        with contextlib.ExitStack() as resumptions:
            for pid in [server["pid"] for role in roles for server in self.reports(role)]:
                os.kill(pid, signal.SIGSTOP)
                resumptions.callback(os.kill, pid, signal.SIGCONT)
                eventually(lambda pid=pid: has_stopped(pid))
            yield

    def caller_for(self, principal, *flags):
        self.must("add-principal", principal, f"{principal}.key", *flags)
        return Caller(self.call.url, self.folder / f"{principal}.key")
