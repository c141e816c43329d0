#!/usr/bin/env python3
"""Compares `tidelock etcd` with etcd, through etcd's own Go client. Needs `make` and a current Go.

Each system has five members, which share this machine with the client. See README.md.
"""

import argparse
import contextlib
import itertools
import os
import random
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from gateways import running
from systems import BUILD, HERE, MEMBERS, TOOLS, Etcd, figures, output

CLIENT = TOOLS / "stock"
WORK = {
    "put": "-work=put -bytes=64 -callers=1024",
    "put-4k": "-work=put -bytes=4096 -callers=512",
    "get": "-work=get -callers=1024",
    "locks": "-work=lock -callers=1024 -line=4",
    "one-lock": "-work=lock -callers=8 -line=8",
    "one-put": "-work=put -bytes=64 -callers=1",
}
SYSTEMS = ["etcd-leader", "etcd-all", "front", "three-fronts"]


@contextlib.contextmanager
def etcd(folder: Path) -> Iterator[list[str]]:
    members, network = Etcd(folder, 0, 0), f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    members.host = lambda member: f"{network}.{member}"
    with contextlib.ExitStack() as stack:
        for member in MEMBERS:
            command = members.command(member, folder / str(member))
            stack.callback(stack.enter_context(running(command, stderr=subprocess.DEVNULL)).kill)
        yield [f"http://{members.host(member)}:{members.port}" for member in MEMBERS]


@contextlib.contextmanager
def fronts(folder: Path, count: int) -> Iterator[list[str]]:
    """As etcd's quota is, the space's and the principal's limits are out of the way."""
    program, config, key = BUILD / "tidelock", f"--config={folder}/tidelock.toml", folder / "fronts.key"
    with contextlib.ExitStack() as stack:
        stack.enter_context(running([program, "up", config, "--json"], stdout=subprocess.PIPE)).stdout.readline()
        output(program, "add-space", "etcd", config, f"--max-bytes={256 << 20}", "--rate=1000000")
        output(program, "add-principal", "fronts", key, config, "--admin=etcd", "--rate=unlimited",
               "--connection-rate=unlimited")
        command = [program, "etcd", config, "--space=etcd", f"--key={key}", "--listen=127.0.0.1:0"]
        started = [stack.enter_context(running(command, stderr=subprocess.PIPE, text=True)) for _ in range(count)]
        yield [front.stderr.readline().split("url=")[1].split()[0] for front in started]


def measure(system: str, works: list[str], seconds: int) -> None:
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as name:
        folder = Path(name)
        servers = etcd(folder) if system.startswith("etcd") else fronts(folder, 1 if system == "front" else 3)
        with servers as urls:
            for work in works:
                found = figures(CLIENT, *WORK[work].split(), f"-length={seconds}s", f"-leader={system == 'etcd-leader'}",
                                *urls, env=os.environ | {"GOGC": "400"})
                print(f"{system},{work},{found['per_second']:.0f},{found['p50_ms']:.3g},{found['p99_ms']:.3g}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--work", nargs="+", choices=WORK, default=list(WORK))
    parser.add_argument("--seconds", type=int, default=5, help="for each work, after 2 to warm up")
    parser.add_argument("--rounds", type=int, default=1, help="how often the systems take turns")
    chosen = parser.parse_args()
    TOOLS.mkdir(exist_ok=True)
    Etcd.fetch()
    output("go", "build", "-buildvcs=false", "-o", CLIENT, cwd=HERE / "stock")
    print("system,work,per_second,p50_ms,p99_ms")
    for _, system in itertools.product(range(chosen.rounds), chosen.systems):
        measure(system, chosen.work, chosen.seconds)


if __name__ == "__main__":
    main()
