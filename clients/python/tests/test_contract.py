"""What belongs to a block, and what the gate lets it do. docs/python.md has the contract."""

import asyncio
import contextlib
import contextvars
import itertools
import sys
import threading
import time
from collections.abc import AsyncGenerator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from support import patient
from test_fan_out import LONG, doubt, granted

import tidelock
from tidelock import AsyncClient, AsyncLease, errors, now

Rows = AsyncGenerator[None, None]


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


async def _rows(lease: AsyncLease, steps: list[bool]) -> Rows:
    async with lease:
        while True:
            steps.append(lease.safe)
            yield


@pytest.mark.parametrize("how", ["constructor", "fresh-context", "callback", "grandchild", "eager"])
def test_a_task_belongs_to_the_block_however_it_was_started(name: str, how: str) -> None:
    async def story() -> None:
        def start() -> None:
            options: dict[str, Any] = {"loop": loop}
            if how == "fresh-context":
                options["context"] = contextvars.Context()
            elif how == "eager" and sys.version_info >= (3, 12):
                options["eager_start"] = True
            tasks.append(asyncio.Task(asyncio.sleep(LONG), **options))

        async def child() -> None:
            start()

        loop, tasks = asyncio.get_running_loop(), list[asyncio.Task[None]]()
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    if how == "callback":
                        loop.call_soon(start)
                    else:
                        await (asyncio.create_task(child()) if how == "grandchild" else child())
                    await doubt(lease)
            assert tasks[0].cancelled()

    asyncio.run(story())


def test_a_pool_that_was_opened_outside_survives_and_later_tasks_do_not(name: str) -> None:
    async def open_pool() -> asyncio.Task[None]:
        await asyncio.sleep(0)
        return asyncio.create_task(asyncio.sleep(LONG))

    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    with tidelock.outside():
                        pools = [await open_pool(), await asyncio.create_task(open_pool())]
                    work = await open_pool()
                    with tidelock.outside():  # The block's own task cannot opt out.
                        await doubt(lease)
            assert work.cancelled()
            assert not any(pool.cancelling() for pool in pools)

    asyncio.run(story())


def test_a_block_that_is_entered_outside_still_owns_its_tasks(name: str) -> None:
    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError), tidelock.outside():
                async with lease:
                    work = asyncio.create_task(asyncio.sleep(LONG))
                    await doubt(lease)
            assert work.cancelled()

    asyncio.run(story())


def test_a_block_that_ends_without_doubt_lets_its_tasks_go(name: str) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            async with await client.acquire(name, ttl=LONG) as lease:
                pool = asyncio.create_task(asyncio.sleep(0.3, "survived"))
                lease._ttl = 0.1
            await client.acquire(name)
            assert await pool == "survived"

    asyncio.run(story())


def test_a_client_that_was_opened_in_a_block_survives_its_doubt(name: str) -> None:
    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    other = await (client := AsyncClient(patient())).acquire(f"{name}/2", ttl=3)
                    await doubt(lease, ttl=0.1)
            async with client:
                before = other.safe_until
                while other.safe_until == before:  # noqa: ASYNC110
                    await asyncio.sleep(0.02)
                await other.release()

    asyncio.run(story())


@pytest.mark.parametrize("wait_for", [False, True])
def test_no_step_that_was_ready_runs_after_a_stall(name: str, wait_for: bool) -> None:
    async def work(phase: int) -> None:
        for _ in range(phase):
            await asyncio.sleep(0)
        while True:
            late.append(bool(stalled))
            await (asyncio.wait_for(asyncio.sleep(0), LONG) if wait_for else asyncio.sleep(0))

    def stall(lease: AsyncLease) -> None:
        while lease.safe:
            time.sleep(0.01)
        stalled.append(True)

    async def story() -> None:
        async with granted(name) as lease:
            lease._ttl, lease._until = 0.5, now() + 0.5
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    asyncio.get_running_loop().call_later(0.01, stall, lease)
                    await asyncio.gather(*map(work, range(20)))

    late, stalled = list[bool](), list[bool]()
    asyncio.run(story())
    assert not any(late)


@pytest.mark.parametrize("own_pool", [False, True])
def test_the_name_is_kept_until_the_blocks_executor_job_ends(name: str, own_pool: bool) -> None:
    async def story(pool: ThreadPoolExecutor | None) -> None:
        async with asyncio.timeout(60), AsyncClient(patient()) as client:
            lease, finish = await client.acquire(name, ttl=LONG), threading.Event()
            loop, began = asyncio.get_running_loop(), asyncio.Event()

            def work() -> None:
                loop.call_soon_threadsafe(began.set)
                finish.wait(60)

            async with lease:
                job = loop.run_in_executor(pool, work)
                await began.wait()
                job.cancel()
            await asyncio.sleep(0.3)  # For a release that should not be on its way.
            holders = (await client.get(name)).holder_count
            finish.set()
            assert holders == 1
            while (await client.get(name)).holder_count:  # noqa: ASYNC110
                await asyncio.sleep(0.01)

    with ThreadPoolExecutor() as pool:
        asyncio.run(story(pool if own_pool else None))


def test_generators_in_doubt_take_no_step_for_a_task_outside_their_blocks(name: str) -> None:
    async def opener(rows: Rows) -> None:
        await anext(rows)
        inbox.put_nowait(rows)
        await asyncio.sleep(LONG)

    async def story() -> None:
        async with granted(name) as first, granted(f"{name}/2") as second:
            openers = [asyncio.create_task(opener(_rows(each, steps))) for each in (first, second)]
            handed_over = [await inbox.get(), await inbox.get()]
            first._until = second._until = now()
            await asyncio.wait(openers)
            for rows in handed_over:  # Nothing here lets the event loop run.
                with pytest.raises(errors.InDoubtError):
                    await anext(rows)

    inbox, steps, tracer = asyncio.Queue[Rows](), list[bool](), sys.gettrace()
    asyncio.run(story())
    assert steps == [True, True]
    assert sys.gettrace() is tracer


def test_an_older_reader_takes_over_from_a_consumer_that_has_ended(name: str) -> None:
    async def peek(rows: Rows) -> None:
        await anext(rows)

    async def read(lease: AsyncLease) -> None:
        async for _ in await inbox.get():
            await doubt(lease)

    async def story() -> None:
        async with granted(name) as lease, contextlib.aclosing(_rows(lease, [])) as rows:
            reader = asyncio.create_task(read(lease))
            await asyncio.create_task(peek(rows))
            inbox.put_nowait(rows)
            await asyncio.wait([reader])
            assert reader.cancelled()

    inbox = asyncio.Queue[Rows]()
    asyncio.run(story())


def test_a_reader_is_cancelled_though_the_generator_opened_the_first_client(name: str) -> None:
    async def leases() -> AsyncGenerator[AsyncLease, None]:
        async with AsyncClient(patient()) as client:  # noqa: SIM117
            async with await client.acquire(name, ttl=LONG, auto_renew=False) as lease:
                yield lease

    async def story() -> None:
        async with contextlib.aclosing(leases()) as source:
            lease = await asyncio.ensure_future(anext(source))
            lease._until = now()
            with pytest.raises(asyncio.CancelledError):
                await asyncio.sleep(30)

    asyncio.run(story())


@pytest.mark.parametrize("holder", ["stack", "generator"])
def test_a_block_that_no_task_takes_over_is_an_error_in_a_healthy_run(
    name: str, holder: str
) -> None:
    async def story() -> None:
        loop, reports = asyncio.get_running_loop(), asyncio.Queue[dict[str, Any]]()
        loop.set_exception_handler(lambda _, report: reports.put_nowait(report))
        async with granted(name) as lease, contextlib.aclosing(_rows(lease, [])) as rows:
            stack = contextlib.AsyncExitStack()
            enter: Any = stack.enter_async_context(lease) if holder == "stack" else rows.asend(None)
            loop.call_soon(lambda: asyncio.ensure_future(enter))
            assert "no task took it over" in str((await reports.get())["exception"])
            assert lease.safe  # Whoever uses it now would otherwise overlap the next holder.
            if holder == "stack":
                with pytest.raises(RuntimeError, match="no task took it over"):
                    await stack.aclose()

    asyncio.run(story())


def test_a_task_that_transfers_may_deliver_its_ticket(name: str) -> None:
    async def hand_over(lease: AsyncLease) -> object:
        ticket, lease._ttl = await lease.transfer(), 0.1
        return await asyncio.sleep(0.3, ticket)

    async def deeper(lease: AsyncLease) -> object:
        return await asyncio.wait_for(asyncio.create_task(hand_over(lease)), LONG)

    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    work = asyncio.create_task(asyncio.sleep(LONG))
                    await asyncio.wait([task := asyncio.create_task(deeper(lease))])
            assert await task
            assert work.cancelled()

    asyncio.run(story())


@pytest.mark.parametrize(
    "shape",
    ["one-block", "a-block-each", "a-generator-each", "nested", "nested-inner", "nested-outer"],
)
def test_the_cost_of_doubt_grows_no_faster_than_the_tasks(
    name: str, shape: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It counts function calls. Blocks do not poll here, or a slow machine would add some."""
    monkeypatch.setattr("tidelock._block._LONGEST_NAP", LONG)

    async def hold(leases: list[AsyncLease], tasks_in_each: int) -> None:
        async with contextlib.AsyncExitStack() as stack:
            tasks = list[asyncio.Task[None]]()
            for lease in leases:
                await stack.enter_async_context(lease)
                tasks += [asyncio.create_task(asyncio.sleep(LONG)) for _ in range(tasks_in_each)]
            await asyncio.wait(tasks)

    async def slow_rows(lease: AsyncLease) -> Rows:
        async with lease:
            yield
            await asyncio.sleep(LONG)

    async def read(lease: AsyncLease) -> None:
        await anext(rows := slow_rows(lease))
        await asyncio.ensure_future(anext(rows))

    async def calls_for(count: int) -> int:
        async with asyncio.timeout(120), AsyncClient(patient()) as client:
            names = [f"{name}/{count}/{n}" for n in range(1 if shape == "one-block" else count)]
            leases = await asyncio.gather(*(client.acquire(each, ttl=LONG) for each in names))
            if not shape.endswith("each"):
                jobs = [hold(leases, count // len(leases))]
            else:
                jobs = [hold([x], 1) if shape == "a-block-each" else read(x) for x in leases]
            ended = asyncio.gather(*jobs, return_exceptions=True)
            for _ in range(5):
                await asyncio.sleep(0)
            calls, before = itertools.count(), sys.getprofile()
            sys.setprofile(lambda *_: next(calls))
            try:
                doubted = {"nested-inner": leases[::-1], "nested-outer": leases[:1]}
                for lease in doubted.get(shape, leases):
                    lease.detach()
                assert all(isinstance(each, errors.InDoubtError) for each in await ended)
            finally:
                sys.setprofile(before)
            return next(calls)

    assert asyncio.run(calls_for(600)) < 1.5 * 6 * asyncio.run(calls_for(100))
