"""Holders that can get no thread, descriptor or memory. Each runs in a process of its own.

A holder must hear of its doubt, or die. It may die only for lack of memory, or by its fence.
"""

import asyncio
import contextlib
import itertools
import os
import resource
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import FrameType

import pytest
from support import patient

from tidelock import AsyncClient, Client

TTL, LONG = 3, 600
NOBODY = 65534
_hoard: list[object] = []


def _starve(of: str) -> None:
    if of == "memory":
        resource.setrlimit(resource.RLIMIT_AS, (0, 0))
        for size in (1 << 16, 1 << 10):
            with contextlib.suppress(MemoryError):
                while True:
                    _hoard.append(bytes(size))
        return
    resource.setrlimit(resource.RLIMIT_NPROC, (0, 0))
    resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
    if os.getuid() == 0:  # The limit on threads does not bind root.
        os.setuid(NOBODY)
    pytest.raises(RuntimeError, threading.Thread(target=int).start)
    pytest.raises(OSError, os.pipe)


def waits(name: str, of: str) -> None:
    lease = Client(patient()).acquire(name, ttl=TTL, wait=60, auto_renew=False)
    _starve(of)
    os._exit(not lease.wait_for_doubt())


def is_fenced(name: str, of: str) -> None:
    lease = Client(patient()).acquire(name, ttl=TTL, wait=60, auto_renew=False)
    lease.fence()
    _starve(of)
    time.sleep(LONG)


def is_in_a_block(name: str, of: str) -> None:
    async def story() -> None:
        async with await AsyncClient(patient()).acquire(name, ttl=TTL, wait=60, auto_renew=False):
            _starve(of)
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(LONG)
            os._exit(0)

    asyncio.run(story())


async def _meets_a_memory_error(name: str, at_call: int) -> None:
    """Exits with 0 once its block is cancelled, or with 1 if that took fewer calls."""

    def trace(frame: FrameType, *_: object) -> None:
        is_ours = frame.f_globals["__name__"].startswith("tidelock.")
        if is_ours and host and not host.cancelling() and next(calls) == at_call:
            raise MemoryError

    calls, host, client = itertools.count(), asyncio.current_task(), AsyncClient(patient())
    async with await client.acquire(name, ttl=LONG) as lease:
        lease._native.stop_renewing()
        sys.settrace(trace)
        try:
            await asyncio.sleep(20)
        except (asyncio.CancelledError, MemoryError):  # Either would end the block.
            os._exit(next(calls) <= at_call)
        os._exit(2)


def fails_at_any_call(name: str, _: str) -> None:
    for at_call in itertools.count():
        if (child := os.fork()) == 0:
            try:
                asyncio.run(_meets_a_memory_error(f"{name}/{at_call}", at_call))
            finally:
                os._exit(3)
        if (code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])) == 1:
            break
        assert code in (0, -signal.SIGABRT), (at_call, code)
    assert at_call > 10


def _exit_code(program: str, of: str) -> int:
    command = [sys.executable, __file__, program, f"python/starved/{program}/{of}", of]
    return subprocess.run(command, timeout=180).returncode


@pytest.mark.parametrize("of", ["threads-and-descriptors", "memory"])
def test_a_starved_holder_does_not_work_on(of: str) -> None:
    with ThreadPoolExecutor(3) as pool:
        fenced, *others = pool.map(_exit_code, ["is_fenced", "waits", "is_in_a_block"], [of] * 3)
    aborted = {-signal.SIGABRT} if of == "memory" else set()
    assert fenced in {-signal.SIGKILL, *aborted} and set(others) <= {0, *aborted}


def test_no_memory_error_loses_a_doubt() -> None:
    assert _exit_code("fails_at_any_call", "memory") == 0


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    globals()[sys.argv[1]](*sys.argv[2:])
