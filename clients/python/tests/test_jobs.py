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
