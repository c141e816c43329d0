"""Which blocks may begin. A refused one runs no work, and leaves its name free."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any, Self

import pytest
from support import patient

from tidelock import AsyncClient, AsyncLease, errors, now

LONG = 600
Rows = AsyncGenerator[Any, None]
Shape = Callable[[AsyncLease], Rows]
began: list[AsyncLease] = []


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    began.clear()
    return f"python/{request.node.name}"


class Wrapper:
    def __init__(self, lease: AsyncLease) -> None:
        self._lease = lease

    async def __aenter__(self) -> None:
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(self._lease)
            self._stack = stack.pop_all()

    async def __aexit__(self, *ending: Any) -> None:
        await self._stack.__aexit__(*ending)


class Iterator:
    def __init__(self, rows: Rows) -> None:
        self._rows = rows

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> None:
        await anext(self._rows)


# These yield more than once, and at least once inside the block.


async def loop(lease: AsyncLease) -> Rows:
    async with lease:
        began.append(lease)
        for _ in range(2):
            yield


async def twice(lease: AsyncLease) -> Rows:
    async with lease:
        began.append(lease)
        yield
    yield


async def nested(lease: AsyncLease) -> Rows:
    async with lease, contextlib.nullcontext():
        began.append(lease)
        for _ in range(2):
            try:
                with contextlib.nullcontext():
                    int("no number")
            except ValueError:
                yield


async def wrapper(lease: AsyncLease) -> Rows:
    async with Wrapper(lease):
        began.append(lease)
        yield
        yield


async def manager(lease: AsyncLease) -> Rows:
    async with contextlib.asynccontextmanager(fixture)(lease):
        yield
        yield


async def stack(lease: AsyncLease) -> Rows:
    async with contextlib.AsyncExitStack() as blocks:
        async with asyncio.timeout(LONG):
            began.append(await blocks.enter_async_context(lease))
        yield
        yield


async def bare_stack(lease: AsyncLease) -> Rows:
    blocks = contextlib.AsyncExitStack()
    try:
        began.append(await blocks.enter_async_context(lease))
        yield
        yield
    finally:
        await blocks.aclose()


async def pipeline(lease: AsyncLease) -> Rows:
    async with contextlib.aclosing(loop(lease)) as rows:
        async for _ in rows:
            yield


async def many_fixtures(lease: AsyncLease) -> Rows:
    for _ in range(1):
        async for _row in fixture(lease):
            yield


STREAMS = [loop, twice, nested, wrapper, manager, stack, bare_stack, pipeline, many_fixtures]


# These yield only once.


async def fixture(lease: AsyncLease) -> Rows:
    async with lease:
        began.append(lease)
        yield


async def branches(lease: AsyncLease) -> Rows:
    if not lease.safe:
        yield
        return
    async with contextlib.AsyncExitStack() as blocks:
        for each in [lease]:
            began.append(await blocks.enter_async_context(each))
        try:
            yield
        finally:
            for _ in range(2):
                await asyncio.sleep(0)


async def over_a_fixture(lease: AsyncLease) -> Rows:
    async for _ in fixture(lease):
        yield


FIXTURES = [fixture, branches, over_a_fixture]


# These never yield inside the block.


async def between(lease: AsyncLease) -> Rows:
    for _ in range(1):
        async with lease:
            began.append(lease)
        yield


async def on_a_stack(lease: AsyncLease) -> Rows:
    for _ in range(1):
        async with contextlib.AsyncExitStack() as blocks:
            began.append(await blocks.enter_async_context(lease))
        yield


async def in_a_call(lease: AsyncLease) -> Rows:
    async def call() -> None:
        blocks = contextlib.AsyncExitStack()
        async with blocks:
            await blocks.enter_async_context(contextlib.asynccontextmanager(fixture)(lease))

    for _ in range(1):
        await call()
        yield


async def drained(lease: AsyncLease) -> Rows:
    for _ in range(1):
        async for _row in loop(lease):
            pass
        yield


async def collected(lease: AsyncLease) -> Rows:
    for _ in range(1):
        assert [row async for row in loop(lease)]
        yield


async def in_an_iterator(lease: AsyncLease) -> Rows:
    class Guarded(Iterator):
        async def __anext__(self) -> None:
            async with lease:
                began.append(lease)
            await anext(self._rows)

    async def rows() -> Rows:
        yield

    async with contextlib.aclosing(rows()) as source:
        for _ in range(1):
            async for _row in Guarded(source):
                yield
                break


HARMLESS = [between, on_a_stack, in_a_call, drained, collected, in_an_iterator]


async def _helper(rows: Rows) -> None:
    await anext(rows)


async def _unawaited(rows: Rows) -> None:
    step = asyncio.create_task(_helper(rows))
    while not step.done():  # noqa: ASYNC110
        await asyncio.sleep(0)
    step.result()


async def _wait(rows: Rows) -> None:
    await asyncio.wait([step := asyncio.ensure_future(anext(rows))])
    step.result()


async def _stage(rows: Rows) -> Rows:
    await asyncio.ensure_future(anext(rows))
    yield


STEPS: dict[str, Callable[[Rows], Awaitable[object]]] = {
    "itself": anext,
    "default": lambda rows: anext(rows, None),
    "task": lambda rows: asyncio.ensure_future(anext(rows)),
    "wait_for": lambda rows: asyncio.wait_for(anext(rows), LONG),
    "wait": _wait,
    "helper": lambda rows: asyncio.create_task(_helper(rows)),
    "class": lambda rows: asyncio.wait_for(anext(Iterator(rows)), LONG),
    "two-stages": lambda rows: asyncio.ensure_future(anext(_stage(rows))),
    "unawaited": _unawaited,
}


async def _until_closed(lease: AsyncLease) -> None:
    async with asyncio.timeout(30):
        while lease._in_block:  # noqa: ASYNC110 - asyncio closes an inner generator later.
            await asyncio.sleep(0)


def _tell(name: str, story: Callable[[AsyncLease], Awaitable[None]], *, free: bool = True) -> None:
    async def tell() -> None:
        async with AsyncClient(patient()) as client:
            await story(await client.acquire(name, ttl=LONG, auto_renew=False))
            assert (await client.get(name)).holder_count == (not free)

    asyncio.run(tell())


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("shape", STREAMS)
def test_a_stream_that_no_loop_reads_is_refused(name: str, shape: Shape, step: str) -> None:
    async def story(lease: AsyncLease) -> None:
        async with contextlib.aclosing(shape(lease)) as rows:
            with pytest.raises(RuntimeError, match=rf"^{shape.__name__}\(\) .* with `async for`"):
                await STEPS[step](rows)
        assert not began and not lease.safe

    _tell(name, story)


@pytest.mark.parametrize("step", ["task", "wait", "helper", "unawaited"])
def test_a_loop_that_leaves_its_steps_to_other_tasks_is_refused(name: str, step: str) -> None:
    async def story(lease: AsyncLease) -> None:
        async with contextlib.aclosing(loop(lease)) as rows:
            with pytest.raises(RuntimeError, match="no loop in this task"):
                for _ in range(2):
                    await STEPS[step](rows)
        assert not began

    _tell(name, story)


Work = Callable[[], Awaitable[None]]


async def async_for(rows: Rows, work: Work) -> None:
    async for _ in rows:
        await work()


async def over_a_class(rows: Rows, work: Work) -> None:
    async for _ in Iterator(rows):
        await work()


async def with_a_timeout(rows: Rows, work: Work) -> None:
    while True:
        async with asyncio.timeout(LONG):
            await anext(rows)
        await work()


async def with_wait_for(rows: Rows, work: Work) -> None:
    while not await asyncio.wait_for(anext(rows, True), LONG):
        await work()


async def a_class_with_wait_for(rows: Rows, work: Work) -> None:
    await with_wait_for(Iterator(rows), work)  # type: ignore[arg-type]


async def two_stages(rows: Rows, work: Work) -> None:
    async def stage() -> Rows:
        while True:
            yield await asyncio.wait_for(anext(rows), LONG)

    async with contextlib.aclosing(stage()) as staged:
        await with_wait_for(staged, work)


async def a_header_first(rows: Rows, work: Work) -> None:
    await anext(rows)
    await work()
    async for _ in rows:
        await work()


LOOPS: list[Callable[[Rows, Work], Any]] = [async_for, over_a_class, with_a_timeout, with_wait_for]
LOOPS += [a_class_with_wait_for, two_stages, a_header_first]


@pytest.mark.parametrize("read", LOOPS)
@pytest.mark.parametrize("shape", STREAMS + FIXTURES)
def test_the_task_of_the_loop_is_cancelled(name: str, shape: Shape, read: Any) -> None:
    async def story(lease: AsyncLease) -> None:
        async def work() -> None:
            lease._until = now() + LONG / 5
            await asyncio.sleep(30)
            pytest.fail("it worked on")

        async with contextlib.aclosing(shape(lease)) as rows:
            with pytest.raises(asyncio.CancelledError):
                await read(rows, work)
        await _until_closed(lease)

    _tell(name, story, free=False)


@pytest.mark.parametrize("read", LOOPS)
def test_its_supervisor_is_not_cancelled(name: str, read: Any) -> None:
    async def story(lease: AsyncLease) -> None:
        async def work() -> None:
            lease._until = now() + LONG / 5
            await asyncio.sleep(30)

        async with contextlib.aclosing(loop(lease)) as rows:
            await asyncio.wait([worker := asyncio.create_task(read(rows, work))])
            await asyncio.sleep(0.3)
            assert worker.cancelled()

    _tell(name, story, free=False)


@pytest.mark.parametrize("read", LOOPS)
def test_a_step_of_the_loop_is_cancelled(name: str, read: Any) -> None:
    async def rows(lease: AsyncLease) -> Rows:
        async with lease:
            for _ in range(3):
                yield
            lease._until = now() + LONG / 5
            await asyncio.sleep(30)
            pytest.fail("it worked on")

    async def story(lease: AsyncLease) -> None:
        with pytest.raises(errors.InDoubtError):
            await read(rows(lease), lambda: asyncio.sleep(0))

    _tell(name, story, free=False)


@pytest.mark.parametrize("step", [each for each in STEPS if each != "unawaited"])
@pytest.mark.parametrize("shape", FIXTURES)
def test_one_yield_is_like_a_context_manager(name: str, shape: Shape, step: str) -> None:
    async def story(lease: AsyncLease) -> None:
        async with contextlib.aclosing(shape(lease)) as rows:
            await STEPS[step](rows)
            lease._until = now() + LONG / 5
            with pytest.raises(asyncio.CancelledError):
                await asyncio.sleep(30)
        await _until_closed(lease)

    _tell(name, story, free=False)


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("shape", FIXTURES + HARMLESS)
def test_other_generators_may_be_stepped(name: str, shape: Shape, step: str) -> None:
    async def story(lease: AsyncLease) -> None:
        await STEPS[step](rows := shape(lease))
        assert began and lease.safe == (shape in FIXTURES)
        await asyncio.ensure_future(anext(rows, None))

    _tell(name, story)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="it has no eager tasks")
def test_a_block_passes_to_the_creator_of_an_eager_task(name: str) -> None:
    async def story(lease: AsyncLease) -> None:
        asyncio.get_running_loop().set_task_factory(vars(asyncio)["eager_task_factory"])
        async with contextlib.aclosing(fixture(lease)) as rows:
            await asyncio.create_task(_helper(rows))
            lease._until = now() + LONG / 5
            with pytest.raises(asyncio.CancelledError):
                await asyncio.sleep(30)

    _tell(name, story, free=False)


@pytest.mark.parametrize("entered", [False, True])
def test_an_unawaited_entry_needs_a_task_inside_the_stack(name: str, entered: bool) -> None:
    async def story(lease: AsyncLease) -> None:
        blocks = contextlib.AsyncExitStack()
        async with blocks if entered else contextlib.nullcontext():
            helper = asyncio.create_task(blocks.enter_async_context(lease))
            while not helper.done():  # noqa: ASYNC110
                await asyncio.sleep(0)
            if not entered:
                with pytest.raises(RuntimeError, match="inside `async with stack`"):
                    helper.result()
                return
            lease._until = now() + LONG / 5
            with pytest.raises(asyncio.CancelledError):
                await asyncio.sleep(30)

    _tell(name, story, free=not entered)
