#!/usr/bin/env python3
"""Compares `tidelock gateway` with etcd's JSON gateway. Needs `make` and wrk.

Each system's five members, its gateway and wrk share the cores that this script may use.
"""

import argparse
import base64
import contextlib
import json
import os
import random
import resource
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from systems import BUILD, HERE, MEMBERS, TOOLS, Etcd, Tidelock, figures

LEASES = 10_000
Json = dict[str, Any]


def post(url: str, body: Json, headers: dict[str, str]) -> Json:
    request = urllib.request.Request(url, json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, timeout=60) as response:
        answer: Json = json.load(response)
    return answer


def post_all(url: str, bodies: list[Json], headers: dict[str, str]) -> list[Json]:
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(lambda body: post(url, body, headers), bodies))


@contextlib.contextmanager
def running(command: list[Any], **options: Any) -> Iterator["subprocess.Popen[Any]"]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def gateway_of_a_cluster(config: Path) -> Iterator[str]:
    """The gateway inside `tidelock up` has only two threads, so this runs the command."""
    program, flag = BUILD / "tidelock", f"--config={config}"
    with running([program, "up", flag, "--json"], stdout=subprocess.PIPE) as up:
        assert up.stdout
        up.stdout.readline()
        command = [program, "gateway", flag, "--listen=127.0.0.1:7482"]
        with running(command, stderr=subprocess.PIPE) as gateway:
            assert gateway.stderr
            first_words = gateway.stderr.readline()
            assert b"listening" in first_words, first_words
            yield "http://127.0.0.1:7482/v1/"


class Bench:
    def __init__(self, folder: Path, seconds: int, connections: list[int]) -> None:
        self.folder, self.seconds, self.connections = folder, seconds, connections

    def load(
        self, label: str, url: str, bodies: list[Json], headers: dict[str, str], proof: str
    ) -> None:
        """A call counts only if its answer has status 200, and `proof` in its body."""
        file = self.folder / "bodies"
        file.write_text("".join(json.dumps(body) + "\n" for body in bodies))
        for connections in self.connections:
            flags = [
                f"-t{min(connections, 2)}",
                f"-c{connections}",
                f"-d{self.seconds}s",
                "--timeout=60s",
            ]
            flags += [f"-H{name}: {value}" for name, value in headers.items()]
            found = figures("wrk", *flags, "-s", HERE / "gateways.lua", url, "--", file, proof)
            print(json.dumps({"call": label, "connections": connections} | found), flush=True)

    def tidelock(self) -> None:
        native = Tidelock(self.folder, 1, self.seconds).measure(1000)
        print(json.dumps({"call": "tidelock native, 1000 a second", "p50_us": native["p50_us"]}))
        with gateway_of_a_cluster(self.folder / "cluster/tidelock.toml") as url:
            key = (self.folder / "cluster/client.key").read_text().strip()
            headers = {"Authorization": f"Bearer {key}"}
            asked = [{"name": f"machine/{i}", "ttl_ms": 600_000} for i in range(LEASES)]
            handles = [
                {"handle": got["handle"]} for got in post_all(url + "acquire", asked, headers)
            ]
            self.load("tidelock renew", url + "renew", handles, headers, "safe_for_ms")

    def etcd(self) -> None:
        TOOLS.mkdir(exist_ok=True)
        Etcd.fetch()
        etcd, network = (
            Etcd(self.folder, 0, 0),
            f"127.{random.randint(1, 254)}.{random.randint(1, 254)}",
        )
        etcd.host = lambda member: f"{network}.{member}"
        with contextlib.ExitStack() as stack:
            for member in MEMBERS:
                command = etcd.command(member, self.folder / f"etcd-{member}")
                stack.callback(
                    stack.enter_context(running(command, stderr=subprocess.DEVNULL)).kill
                )
            time.sleep(5)
            urls = [f"http://{etcd.host(member)}:{etcd.port}/v3/" for member in MEMBERS]
            states = {url: post(url + "maintenance/status", {}, {}) for url in urls}
            (url,) = (
                url for url, got in states.items() if got["leader"] == got["header"]["member_id"]
            )
            ids = [
                {"ID": got["ID"]}
                for got in post_all(url + "lease/grant", [{"TTL": 600}] * LEASES, {})
            ]
            puts = [{"key": base64.b64encode(b"machine/%d" % i).decode()} for i in range(LEASES)]
            self.load("etcd put", url + "kv/put", puts, {}, "revision")
            self.load("etcd keepalive, not saved", url + "lease/keepalive", ids, {}, "TTL")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--connections", type=int, nargs="+", default=[1, 100, 10_000])
    chosen = parser.parse_args()
    os.environ["no_proxy"] = "*"
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with tempfile.TemporaryDirectory(dir=BUILD) as folder:
        bench = Bench(Path(folder), chosen.seconds, chosen.connections)
        bench.tidelock()
        bench.etcd()


if __name__ == "__main__":
    main()
