"""A client with many renewals has a child process send them."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import eventually, patient

from tidelock import Client, Lease, Standing, _renewer
from tidelock._worker import Worker

HOLDER = """
import os, sys, time, tidelock
tidelock._renewer._MOST_RENEWALS_A_SECOND = 0
client = tidelock.Client(os.environ["TIDELOCK_CONFIG"])
lease = client.acquire(sys.argv[1], ttl=3, wait=60)
while not client._client._session.renewer._worker.ready:
    time.sleep(0.01)
print(flush=True)
time.sleep(600)
"""


@pytest.fixture
def client(monkeypatch: pytest.MonkeyPatch) -> Iterator[Client]:
    monkeypatch.setattr(_renewer, "_MOST_RENEWALS_A_SECOND", 0)
    with Client(patient()) as client:
        yield client
    eventually(lambda: not workers_of(os.getpid()))


def worker(client: Client) -> Worker:
    return client._client._session.renewer._worker


def describe(pid: int | str) -> str:
    """Empty if it is not a living worker."""
    with contextlib.suppress(OSError):
        if b"_worker_main" in Path(f"/proc/{pid}/cmdline").read_bytes():
            return Path(f"/proc/{pid}/status").read_text()
    return ""


def workers_of(parent: int) -> list[int]:
    pids = filter(str.isdecimal, os.listdir("/proc"))
    return [int(pid) for pid in pids if f"\nPPid:\t{parent}\n" in describe(pid)]


def await_renewal(lease: Lease) -> None:
    before = lease.safe_until
    eventually(lambda: lease.safe_until > before)


def test_the_worker_renews_and_the_program_learns_of_a_revocation(client: Client) -> None:
    lease = client.acquire("python/worker/revoked", ttl=10)
    eventually(lambda: worker(client).ready)
    await_renewal(lease)
    identity = client._client._session._identity
    assert identity
    writes = identity.last
    await_renewal(lease)
    assert identity.last == writes

    client.revoke("python/worker/revoked")
    eventually(lambda: lease.standing is Standing.LOST)


def test_a_worker_that_dies_with_a_renewal_out_is_replaced(client: Client) -> None:
    lease = client.acquire("python/worker/killed", ttl=15)
    eventually(lambda: worker(client).ready)
    [first] = workers_of(os.getpid())
    os.kill(first, signal.SIGSTOP)
    eventually(lambda: worker(client)._asked)
    before = lease.safe_until
    os.kill(first, signal.SIGKILL)
    eventually(lambda: lease.safe_until > before)
    eventually(lambda: worker(client).ready)


@pytest.mark.parametrize("executable", ["/no/such/python", "/bin/sh"])
def test_the_program_renews_if_there_can_be_no_worker(
    executable: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_renewer, "_MOST_RENEWALS_A_SECOND", 0)
    monkeypatch.setattr(sys, "executable", executable)
    with Client(patient()) as client:
        await_renewal(client.acquire(f"python/worker{executable}", ttl=10))
        assert not worker(client).ready


@pytest.mark.parametrize("fate", [signal.SIGSTOP, signal.SIGKILL])
def test_the_worker_keeps_no_lease_for_a_program_that_does_not_run(fate: signal.Signals) -> None:
    name = f"python/worker/{fate.name}"
    with subprocess.Popen([sys.executable, "-c", HOLDER, name], stdout=subprocess.PIPE) as holder:
        try:
            assert holder.stdout and holder.stdout.readline()
            [its_worker] = workers_of(holder.pid)
            holder.send_signal(fate)
            with Client(patient()) as client:
                client.acquire(name, wait=60).release()
        finally:
            holder.kill()
    eventually(lambda: not describe(its_worker))
