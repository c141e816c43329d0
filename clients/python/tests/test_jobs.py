"""Which of a block's executor jobs may still begin, and how the block ends if one may not."""

import asyncio
import contextlib
import multiprocessing
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import pytest
from support import believe_until, eventually, patient

from tidelock import AsyncClient, AsyncLease, errors, now

LONG = 600


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


@pytest.fixture
def pool() -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor(1) as threads:
        yield threads


@contextlib.asynccontextmanager
async def doubted_block(name: str) -> AsyncIterator[AsyncLease]:
    async with asyncio.timeout(60), AsyncClient(patient()) as client:
        with pytest.raises(errors.InDoubtError):
            async with await client.acquire(name, ttl=LONG) as lease:
                yield lease


def test_a_block_is_told_of_a_doubt_that_its_pool_sees_first(
    name: str, pool: ThreadPoolExecutor
) -> None:
    async def story() -> None:
        loop = asyncio.get_running_loop()
        async with doubted_block(name) as lease:

            def stall() -> None:
                believe_until(lease, now())
                busy.set_result(None)
                pool.submit(int).result()

            loop.call_soon(stall)
            try:
                await loop.run_in_executor(pool, began.append, "work")
            finally:
                await loop.run_in_executor(pool, began.append, "clean-up")

    began, busy = list[str](), Future[None]()
    pool.submit(busy.result, 60)
    asyncio.run(story())
    assert began == ["clean-up"]


def test_a_block_that_released_in_doubt_may_await_its_cancelled_job(
    name: str, pool: ThreadPoolExecutor
) -> None:
    async def story() -> None:
        async with doubted_block(name) as lease:
            job = asyncio.get_running_loop().run_in_executor(pool, int)
            believe_until(lease, now())
            await lease.release()
            busy.set_result(None)
            await job

    pool.submit((busy := Future[None]()).result, 60)
    asyncio.run(story())


@pytest.mark.parametrize("shielded", [False, True])
@pytest.mark.parametrize("when", ["safe", "unsafe", "clean-up", "late-clean-up"])
def test_a_job_that_is_submitted_in_doubt_has_as_long_as_its_task(
    name: str, pool: ThreadPoolExecutor, when: str, shielded: bool
) -> None:
    async def story() -> None:
        async with doubted_block(name) as lease:
            if when == "late-clean-up":
                lease._ttl = 0  # That leaves no time to wind down.
            believe_until(lease, now() + (LONG / 8 if when == "safe" else 0))
            if "clean-up" in when:
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.sleep(LONG)
            job = asyncio.get_running_loop().run_in_executor(pool, began.append, 1)
            pool.submit(int).result()  # The thread is quicker than the `shield`.
            if shielded:
                asyncio.shield(job)
        await asyncio.wait([job])
        assert job.cancelled() != bool(began)

    began: list[int] = []
    asyncio.run(story())
    assert bool(began) == (shielded or when in ("safe", "clean-up"))


@pytest.mark.parametrize("shielded", [False, True])
def test_a_late_job_in_wait_for_runs_only_if_that_is_shielded(
    name: str, pool: ThreadPoolExecutor, shielded: bool
) -> None:
    async def story() -> None:
        async with doubted_block(name) as lease:
            lease._ttl = 0  # That leaves no time to wind down.
            believe_until(lease, now())
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(LONG)
            job = asyncio.get_running_loop().run_in_executor(pool, began.append, 1)
            waiter = asyncio.create_task(asyncio.wait_for(job, LONG))
            await (asyncio.shield(waiter) if shielded else waiter)
        await asyncio.wait([job, waiter])
        assert job.cancelled() == waiter.cancelled() != shielded

    began: list[int] = []
    asyncio.run(story())
    assert bool(began) == shielded


def test_a_job_that_is_no_clean_up_does_not_begin_after_safe_until(
    name: str, pool: ThreadPoolExecutor
) -> None:
    async def story() -> None:
        async with doubted_block(name) as lease:
            believe_until(lease, now() + LONG / 8)
            job = asyncio.get_running_loop().run_in_executor(pool, began.append, 1)
            believe_until(lease, now())
            busy.set_result(None)
            pool.submit(int).result()
            await job

    began, busy = list[int](), Future[None]()
    pool.submit(busy.result, 60)
    asyncio.run(story())
    assert not began


@pytest.mark.parametrize("how", ["left", "awaited", "shielded"])
def test_doubt_stops_a_call_that_a_pool_of_processes_has_fetched(
    name: str, tmp_path: Path, how: str
) -> None:
    async def story() -> None:
        async with doubted_block(name) as lease:
            job = asyncio.get_running_loop().run_in_executor(processes, began.write_text, "yes")
            eventually(lambda: all(x.future.running() for x in calls.values()))
            believe_until(lease, now())
            if how != "left":
                await (asyncio.shield(job) if how == "shielded" else job)
        go_on.touch()
        await asyncio.wait([job])
        assert job.result() == 3 if how == "shielded" else job.cancelled()

    began, go_on = tmp_path / "began", tmp_path / "go-on"
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as processes:
        calls = processes._pending_work_items
        processes.submit(eventually, go_on.exists)
        asyncio.run(story())
    assert began.exists() == (how == "shielded")
