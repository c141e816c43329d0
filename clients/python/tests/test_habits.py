"""Blocks beside other threads' loops, other libraries' timeouts, clean-ups and transfers."""

import asyncio
import contextlib
import contextvars
import socket
import threading
from collections.abc import AsyncGenerator
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import patient
from test_fan_out import LONG, doubt, granted

from tidelock import Client, errors, now, outside


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


@pytest.mark.parametrize("begins", ["before-the-doubt", "after-it"])
def test_a_shield_spares_the_tasks_of_a_gather(name: str, begins: str) -> None:
    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    work = asyncio.gather(doubt(lease, ttl=0.01))
                    if begins == "after-it":
                        with contextlib.suppress(asyncio.CancelledError):
                            await work
                    both = asyncio.gather(ended.wait(), asyncio.gather(ended.wait()))
                    await asyncio.shield(both)
            assert isinstance(work.exception(), asyncio.CancelledError)
            ended.set()
            await asyncio.wait([both])
            assert not both.exception()

    ended = asyncio.Event()
    asyncio.run(story())


def test_doubt_cancels_no_call_of_a_blocking_client(name: str) -> None:
    def job() -> int:
        ended.wait(60)
        with blocking.acquire(f"{name}/2", ttl=LONG):
            return blocking.get(f"{name}/2").holder_count

    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    in_context = contextvars.copy_context().run  # As under `to_thread`.
                    with outside():  # A job of the block would itself be cancelled.
                        holders = asyncio.get_running_loop().run_in_executor(None, in_context, job)
                    await doubt(lease, ttl=0.001)
            await asyncio.sleep(0.01)
            ended.set()
            assert await holders == 1

    ended = threading.Event()
    with Client(patient()) as blocking:
        asyncio.run(story())


@pytest.mark.parametrize("call", ["transfer", "release"])
@pytest.mark.parametrize("ending", ["lapses", "is-given-up"])
def test_a_task_stops_though_it_is_giving_up_a_lease_of_its_own(
    name: str, call: str, ending: str
) -> None:
    async def story() -> None:
        def end() -> None:
            if ending == "lapses":
                lease._until = now()
                lease._wake_block()
            else:
                lease.detach()

        async def work() -> None:
            async with own:
                if call == "transfer":
                    asyncio.get_running_loop().call_soon(end)
                    await own.transfer()
            if call == "release":
                asyncio.get_running_loop().call_soon(end)
                with contextlib.suppress(errors.GoneError):
                    await own.release()
            late.append(True)

        async with granted(name) as lease, granted(f"{name}/own") as own:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    await asyncio.wait([task := asyncio.create_task(work())])
            await asyncio.wait([task])

    late: list[bool] = []
    asyncio.run(story())
    assert not late


def test_a_transfer_does_not_spare_its_caller_from_an_outer_lapse(name: str) -> None:
    async def story() -> None:
        async def work() -> None:
            outer._until = now()
            outer._wake_block()
            await inner.transfer()

        async with granted(name) as outer, granted(f"{name}/inner") as inner:
            with pytest.raises(errors.InDoubtError):
                async with outer, inner:
                    await asyncio.wait([task := asyncio.create_task(work())])
            await asyncio.wait([task])
            assert task.cancelled()

    asyncio.run(story())


def test_a_timeout_that_goes_by_its_message_swallows_no_doubt(name: str) -> None:
    """So do the timeouts of anyio 4.9, which after a stall fall due together with the doubt."""

    async def story() -> None:
        def stall() -> None:
            assert task
            task.cancel("timed out")
            lease._until = now()
            lease._wake_block()

        task = asyncio.current_task()
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    asyncio.get_running_loop().call_soon(stall)
                    with pytest.raises(asyncio.CancelledError) as cancelled:
                        await asyncio.sleep(LONG)
            assert not cancelled.value.args

    asyncio.run(story())


def test_a_task_that_is_started_after_safe_until_never_begins(name: str) -> None:
    async def late() -> None:
        pytest.fail("it began")

    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    lease._until = now()
                    try:
                        await asyncio.sleep(LONG)
                    finally:
                        task = asyncio.create_task(late())
            assert task.cancelled()

    asyncio.run(story())


def test_a_late_clean_up_may_have_a_timeout(name: str) -> None:
    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    lease._until = now()
                    try:
                        await asyncio.sleep(LONG)
                    finally:
                        cleaned_up.append(await asyncio.wait_for(asyncio.sleep(0, True), LONG))

    cleaned_up: list[bool] = []
    asyncio.run(story())
    assert cleaned_up


def test_an_executor_job_that_has_not_begun_is_cancelled(name: str) -> None:
    async def story() -> None:
        async with granted(name) as lease:
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    job = asyncio.get_running_loop().run_in_executor(pool, began.set)
                    await asyncio.wait([job, asyncio.create_task(doubt(lease))])
            ended.set()
            await asyncio.wait([job])

    began, ended = threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(ended.wait, 60)
        asyncio.run(story())
    assert not began.is_set()


@pytest.mark.xfail(reason="a known issue: a closed generator cannot tell whose doubt closed it")
def test_a_generator_is_released_at_once_after_an_unrelated_doubt(name: str) -> None:
    async def story() -> None:
        async def rows() -> AsyncGenerator[None, None]:
            async with lease:
                yield

        async def unrelated() -> None:
            async with other:
                await doubt(other)

        async with granted(name) as lease, granted(f"{name}/other") as other:
            task = asyncio.create_task(unrelated())
            async with contextlib.aclosing(rows()) as source:
                await anext(source)
                await asyncio.gather(task, return_exceptions=True)
            assert lease._disposed_of

    asyncio.run(story())


def test_a_generator_keeps_its_name_if_an_older_tasks_doubt_closes_it(name: str) -> None:
    async def story() -> None:
        async def rows() -> AsyncGenerator[None, None]:
            async with lease:
                yield

        async def older() -> None:
            async with other:
                await doubt(other)

        async with granted(name) as lease, granted(f"{name}/other") as other:
            task = asyncio.create_task(older())
            with pytest.raises(errors.InDoubtError):
                async with contextlib.aclosing(rows()) as source:
                    await anext(source)
                    await task
            with Client(patient()) as observer:
                assert observer.validate(name, lease.token)

    asyncio.run(story())


def test_a_generators_tasks_stop_if_an_older_tasks_doubt_closes_it(name: str) -> None:
    async def story() -> None:
        async def rows() -> AsyncGenerator[None, None]:
            async with lease:
                yield

        async def older() -> None:
            async with other:
                await doubt(other)

        async with granted(name) as lease, granted(f"{name}/other") as other:
            task = asyncio.create_task(older())
            with pytest.raises(errors.InDoubtError):
                async with contextlib.aclosing(rows()) as source:
                    await anext(source)
                    work = asyncio.create_task(asyncio.sleep(LONG))
                    await task
            await asyncio.wait([work], timeout=1)
            assert work.cancelled()

    asyncio.run(story())


@pytest.mark.parametrize("opened", ["before-the-client", "before-the-block", "in-the-block"])
def test_a_connection_joins_no_block_that_merely_resumes_it(name: str, opened: str) -> None:
    async def story() -> None:
        class Server(asyncio.Protocol):
            def data_received(self, _: bytes) -> None:
                handler.set_result(asyncio.create_task(asyncio.sleep(0.01)))

        async def connect_if(moment: str) -> None:
            if moment == opened:
                transports.append((await loop.create_connection(Server, sock=ours))[0])

        loop, transports = asyncio.get_running_loop(), list[asyncio.Transport]()
        handler: asyncio.Future[asyncio.Task[None]] = loop.create_future()
        await connect_if("before-the-client")
        async with granted(name) as lease:
            await connect_if("before-the-block")
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    await connect_if("in-the-block")
                    transports[0].pause_reading()
                    transports[0].resume_reading()
                    await doubt(lease)
            theirs.send(b"request")
            await asyncio.wait([task := await handler])
            transports[0].close()
            assert task.cancelled() == (opened == "in-the-block")

    ours, theirs = socket.socketpair()
    with ours, theirs:
        asyncio.run(story())
