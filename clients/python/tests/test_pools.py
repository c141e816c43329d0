"""A pool's workers begin no job beside the next holder, whatever becomes of the event loop."""

import asyncio
import contextlib
import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from support import eventually, patient

from tidelock import AsyncClient, Client, errors, now, outside
from tidelock._shared_time import SharedTime

LONG = 600
TTL = 4


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


@contextlib.contextmanager
def busy_pool(go_on: Path, start: str = "spawn") -> Iterator[ProcessPoolExecutor]:
    with ProcessPoolExecutor(1, multiprocessing.get_context(start)) as pool:
        pool.submit(int).result()
        pool.submit(eventually, go_on.exists)
        try:
            yield pool
        finally:
            go_on.touch()


@pytest.mark.parametrize(
    ("start", "shielded"),
    [("fork", False), ("forkserver", False), ("spawn", False), ("spawn", True)],
)
def test_a_stalled_loops_pool_begins_only_shielded_jobs_beside_the_next_holder(
    name: str, tmp_path: Path, start: str, shielded: bool
) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            with pytest.raises(errors.InDoubtError), Client(patient()) as rival:
                async with await client.acquire(name, ttl=TTL, wait=60):
                    job = asyncio.get_running_loop().run_in_executor(pool, began.touch)
                    if shielded:
                        asyncio.shield(job)
                    rival.revoke(name)
                    rival.acquire(name, ttl=LONG, wait=60)
                    go_on.touch()
                    pool.submit(int).result()
            await asyncio.wait([job])
            assert job.cancelled() != shielded

    began, go_on = tmp_path / "began", tmp_path / "go-on"
    with busy_pool(go_on, start) as pool:
        asyncio.run(story())
    assert began.exists() == shielded


def test_a_worker_sees_renewals_while_a_c_call_holds_the_interpreter(
    name: str, tmp_path: Path
) -> None:
    async def story() -> None:
        async with (
            AsyncClient(patient()) as client,
            await client.acquire(name, ttl=TTL, wait=60) as lease,
        ):
            lease_at_first = lease.safe_until
            job = asyncio.get_running_loop().run_in_executor(pool, now)
            eventually(lambda: all(x.future.running() for x in calls.values()))
            time.sleep(0.5)  # noqa: ASYNC251 (Another thread writes the call to the pipe.)
            ctypes.PyDLL(None).system(f"sleep {TTL + 1}; touch '{go_on}'; sleep 2".encode())
            stall_ended = now()
            assert lease_at_first < await job < stall_ended

    with busy_pool(go_on := tmp_path / "go-on") as pool:
        calls = pool._pending_work_items
        asyncio.run(story())


def test_the_jobs_of_a_block_that_ended_in_peace_outlast_its_lease(
    name: str, tmp_path: Path
) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            async with await client.acquire(name, ttl=LONG) as lease:
                asyncio.get_running_loop().run_in_executor(pool, began.touch)
            await lease.release()

    began = tmp_path / "began"
    with busy_pool(tmp_path / "go-on") as pool:
        asyncio.run(story())
    assert began.exists()


PARENT = """
import asyncio, concurrent.futures.process, pathlib, sys, time, tidelock
from support import eventually, patient

async def main(name, folder):
    pool = concurrent.futures.ProcessPoolExecutor(1)
    pool.submit(eventually, (folder / "go-on").exists)
    async with await tidelock.AsyncClient(patient()).acquire(name, ttl=4, wait=60):
        asyncio.get_running_loop().run_in_executor(pool, (folder / "began").touch)
        eventually(pool.submit((folder / "passed").touch).running)
        eventually(lambda: not pool._call_queue._buffer)
        time.sleep(0.5)  # Another thread writes the calls to the pipe.
        print(flush=True)
        await asyncio.sleep(600)

concurrent.futures.process.EXTRA_QUEUED_CALLS = 9
asyncio.run(main(sys.argv[1], pathlib.Path(sys.argv[2])))
"""


@pytest.mark.parametrize("fate", [signal.SIGSTOP, signal.SIGKILL])
def test_a_worker_begins_no_job_once_its_parents_lease_has_passed_on(
    name: str, tmp_path: Path, fate: int
) -> None:
    command = [sys.executable, "-c", PARENT, name, str(tmp_path)]
    with subprocess.Popen(
        command, cwd=Path(__file__).parent, stdout=subprocess.PIPE, start_new_session=True
    ) as parent:
        try:
            assert parent.stdout and parent.stdout.readline()
            parent.send_signal(fate)
            with Client(patient()) as rival, rival.acquire(name, ttl=LONG, wait=60):
                (tmp_path / "go-on").touch()
                eventually((tmp_path / "passed").exists)
        finally:
            os.killpg(parent.pid, signal.SIGKILL)
    assert not (tmp_path / "began").exists()


class Remote(Executor):
    def submit(self, func: Callable[..., Any], /, *args: Any, **_: Any) -> Future[Any]:
        (future := Future[Any]()).set_result(func(*args))
        return future


def test_an_unknown_executor_needs_outside_since_no_fence_reaches_it(name: str) -> None:
    async def story() -> None:
        loop = asyncio.get_running_loop()
        async with AsyncClient(patient()) as client, await client.acquire(name, ttl=LONG) as lease:
            with pytest.raises(RuntimeError, match="a Remote might begin this job"):
                await loop.run_in_executor(Remote(), began.append, "refused")
            lease.fence()
            with pytest.raises(RuntimeError, match="a Remote might begin this job"):
                await loop.run_in_executor(Remote(), began.append, "fenced")
            with outside():
                await loop.run_in_executor(Remote(), began.append, "outside")

    began: list[str] = []
    asyncio.run(story())
    assert began == ["outside"]


def test_a_shared_time_leaves_nothing_behind() -> None:
    (first := SharedTime()).set_to_infinity()
    address = first.address
    assert (address.read() or 0) > now()
    del first
    second = SharedTime()
    assert second.address.word == address.word and address.read() is None
    rows = [line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines()[1:]]
    marked_for_removal = 0o1000
    assert [int(x[2], 8) & marked_for_removal for x in rows if int(x[1]) == address.segment] == [
        marked_for_removal
    ]
