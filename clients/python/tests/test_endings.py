"""Every way to leave a block, after every cause of doubt, whoever notices the doubt first.

The doubts are real. The cases mostly sleep, so they run together, each with a loop of its own.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import AsyncGenerator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

import pytest
from support import patient

from tidelock import AsyncClient, AsyncLease, Client, Lease, Standing, errors, now, outside

SHORT, LONG = 2, 600
TIMED = ["runs-out", "is-renewed-late"]
CAUSES = [*TIMED, "is-revoked", "loses-its-client", "is-taken-away", "none"]
GIVING_UP = ["release", "release-in-a-task", "transfer", "hand_off", "detach"]
ENDINGS = ["return", "raise", "time-out", "close-a-generator", *GIVING_UP]


class Case(NamedTuple):
    cause: str
    first: str  # Who notices the doubt: the "library", or the "program" before the library can.
    doubted: str  # The block's "own" lease, that of an "outer" block, or its own inside a "calm".
    ending: str


CASES = [
    Case(*each)
    for each in itertools.product(CAUSES, ["library", "program"], ["own", "outer", "calm"], ENDINGS)
]


class FenceSpy:
    """A real fence would kill the tests. test_fence.py has those."""

    def __init__(self, lease: AsyncLease | Lease) -> None:
        self._real, self.lowered_at = lease._native, math.inf
        lease._native = self  # type: ignore[assignment]

    def __getattr__(self, name: str) -> Any:
        if name == "lower_fence":
            self.lowered_at = min(self.lowered_at, now())
        return getattr(self._real, name)

    @property
    def up(self) -> bool:
        return self.lowered_at == math.inf


def stall_until_doubt(lease: AsyncLease | Lease, cause: str) -> None:
    """No event loop runs meanwhile."""
    while lease.standing is Standing.HELD:
        time.sleep(0.02)
    if cause == "is-renewed-late":
        assert lease._native.renew(LONG).wait(120)


async def cause_doubt(case: Case, client: AsyncClient, lease: AsyncLease, name: str) -> None:
    if case.cause == "is-revoked":
        assert client._native.revoke(name, None, None).wait(120)
        assert lease._native.renew(0).wait(120)
    elif case.cause == "loses-its-client":
        with contextlib.closing(client.close()) as closing:  # As another task's last step did.
            closing.send(None)
    elif case.cause == "is-taken-away":
        lease._give_up(by_its_block=False)  # As the first step of another task's `release` does.
    if case.first == "library":
        with pytest.raises(asyncio.CancelledError):
            await asyncio.sleep(60)
    stall_until_doubt(lease, case.cause)


async def leave(lease: AsyncLease, ending: str, deadline: asyncio.Timeout) -> None:
    if ending == "raise":
        raise ValueError
    if ending == "time-out":
        deadline.reschedule(0)
        await asyncio.sleep(60)
    with contextlib.suppress(errors.Error):
        if ending == "detach":
            lease.detach()
        elif ending == "release-in-a-task":
            await asyncio.gather(lease.release())
        elif ending in GIVING_UP:
            await getattr(lease, ending)()


async def play(case: Case, name: str, judge: Client) -> bool:
    """False if the machine was so slow that the block never began."""

    async def block() -> AsyncGenerator[None, None]:
        async with lease:
            workers.append(asyncio.create_task(asyncio.sleep(LONG)))
            with outside():
                workers.append(asyncio.create_task(asyncio.sleep(LONG)))
            if case.cause != "none":
                await cause_doubt(case, client, doubted, name)
            await leave(lease, case.ending, timeout)
            if case.ending == "close-a-generator":
                yield

    workers: list[asyncio.Task[None]] = []
    raised: type[BaseException] | None = None
    async with AsyncClient(patient()) as client, AsyncClient(patient()) as other:
        calm = await other.acquire(f"{name}/calm", ttl=LONG)
        ttl = SHORT if case.cause in TIMED else LONG
        doubted = await client.acquire(name, ttl=ttl, wait=60, auto_renew=False)
        outer, lease = (doubted, calm) if case.doubted == "outer" else (calm, doubted)
        fence = FenceSpy(lease)
        try:
            async with (
                asyncio.timeout(None) as timeout,
                contextlib.nullcontext() if case.doubted == "own" else outer,
                contextlib.aclosing(block()) as rows,
            ):
                await anext(rows, None)
        except (errors.InDoubtError, TimeoutError, ValueError) as error:
            raised = type(error)
        if not workers:
            return False

        worker, bystander = workers
        own_error = {"raise": ValueError, "time-out": TimeoutError}.get(case.ending)
        holders = judge.get(name if lease is doubted else f"{name}/calm").holder_count
        if case.cause == "none":
            await asyncio.sleep(0.2)
            assert (raised, worker.cancelling(), fence.up) == (own_error, 0, False)
            assert holders == (case.ending in ("transfer", "hand_off", "detach"))
        else:
            await asyncio.wait([worker], timeout=20)
            assert worker.cancelled()
            is_closed = case.ending == "close-a-generator" and case.doubted != "outer"
            assert raised is (None if is_closed else own_error or errors.InDoubtError)
            if case.ending not in GIVING_UP:
                fence_fires = fence.lowered_at >= lease._until
                assert fence_fires or (case.cause == "is-taken-away" and lease is doubted)
                assert not lease._disposed_of
                assert holders or now() >= lease._until
        task = asyncio.current_task()
        assert task and not (task.cancelling() or bystander.cancelling() or lease.safe)
    return True


def run(case: Case, judge: Client) -> None:
    names = (f"python/endings/{'/'.join(case)}/{attempt}" for attempt in range(5))
    assert any(asyncio.run(play(case, name, judge)) for name in names)


@pytest.fixture(scope="module")
def judge() -> Iterator[Client]:
    with Client(patient()) as client:
        yield client


@pytest.fixture(scope="module")
def outcomes(judge: Client) -> dict[tuple[str, ...], Future[None]]:
    """All end before the first test, since pytest changes the environment that they read."""
    with ThreadPoolExecutor(40) as pool:
        return {
            **{case: pool.submit(run_blocking, *case, judge) for case in BLOCKING_CASES},
            **{case: pool.submit(run, case, judge) for case in CASES},
        }


@pytest.mark.parametrize("case", CASES, ids=" ".join)
def test_a_block_ends_without_doubt_only_if_there_was_none(
    case: Case, outcomes: dict[tuple[str, ...], Future[None]]
) -> None:
    outcomes[case].result()


BLOCKING_CASES = list(
    itertools.product(
        ["lapses", "is-renewed-late", "is-revoked", "loses-its-client", "is-taken-away", "none"],
        ["return", "raise", "release", "transfer", "hand_off", "detach"],
    )
)


def run_blocking(cause: str, ending: str, judge: Client) -> None:
    name = f"python/endings/blocking/{cause}/{ending}"
    raised: type[BaseException] | None = None
    expected: set[type[BaseException] | None] = {errors.InDoubtError}
    with Client(patient()) as client, ThreadPoolExecutor(1) as another_thread:
        ttl = SHORT if cause in ("lapses", "is-renewed-late") else LONG
        fence = FenceSpy(lease := client.acquire(name, ttl=ttl, wait=60, auto_renew=False))
        try:
            with lease:
                if cause == "is-revoked":
                    judge.revoke(name)
                    pytest.raises(errors.RevokedError, lease.renew)
                elif cause == "loses-its-client":
                    client.close()
                elif cause == "is-taken-away":
                    another_thread.submit(lease.release).result()
                if cause != "none":
                    stall_until_doubt(lease, cause)
                while cause == "lapses" and lease.safe:
                    time.sleep(0.02)
                if lease.safe_until > now() + SHORT:
                    expected = {None}
                elif lease.safe:  # The late renewal failed, so the lease is about to lapse.
                    expected.add(None)
                if ending == "raise":
                    expected = {ValueError}
                    raise ValueError
                if ending != "return":
                    with contextlib.suppress(errors.Error):
                        getattr(lease, ending)()
        except (errors.InDoubtError, ValueError) as error:
            raised = type(error)
    assert raised in expected and not (fence.up or lease.safe)


@pytest.mark.parametrize("case", BLOCKING_CASES, ids=" ".join)
def test_a_blocking_block_raises_if_it_outlasted_its_lease(
    case: tuple[str, str], outcomes: dict[tuple[str, ...], Future[None]]
) -> None:
    """Its only work is its thread, which has stopped. So its end always lowers the fence."""
    outcomes[case].result()


def test_a_clean_up_after_doubt_may_have_a_block_of_its_own(judge: Client) -> None:
    name = "python/endings/clean-up"

    async def story() -> None:
        async with AsyncClient(patient()) as client:
            with pytest.raises(errors.InDoubtError):
                async with await client.acquire(name, ttl=LONG) as lease:
                    await cause_doubt(Case("is-revoked", "library", "", ""), client, lease, name)
                    async with await client.acquire(f"{name}/log", ttl=LONG):
                        await asyncio.to_thread(steps.append, "job")
                    steps.append("after")

    steps: list[str] = []
    asyncio.run(story())
    assert steps == ["job", "after"] and not judge.get(f"{name}/log").holder_count


class OtherPool(ThreadPoolExecutor):
    """The library treats it as it does a pool of processes."""


@pytest.mark.parametrize("shielded", ["nothing", "job", "task"])
@pytest.mark.parametrize("how", ["default", "own", "other", "stalled-loop"])
def test_doubt_cancels_a_queued_job_unless_it_is_shielded(how: str, shielded: str) -> None:
    name = f"python/endings/job/{how}/{shielded}"

    async def story() -> None:
        def submit() -> asyncio.Future[None]:
            jobs.append(loop.run_in_executor(None if how == "default" else pool, began.append, 1))
            return jobs[0]

        async def wait() -> None:
            await asyncio.wait([submit()])

        jobs: list[asyncio.Future[None]] = []
        (loop := asyncio.get_running_loop()).set_default_executor(pool)
        async with AsyncClient(patient()) as client:
            with pytest.raises(errors.InDoubtError):
                async with await client.acquire(name, ttl=LONG) as lease:
                    work = asyncio.create_task(wait()) if shielded == "task" else submit()
                    if shielded != "nothing":
                        asyncio.shield(work)
                    await asyncio.sleep(0)
                    first = "program" if how == "stalled-loop" else "library"
                    await cause_doubt(Case("is-revoked", first, "", ""), client, lease, name)
                    busy.set_result(None)
                    pool.submit(int).result()
            await asyncio.wait(jobs)
            assert jobs[0].cancelled() == (shielded == "nothing")

    began, busy = list[int](), Future[None]()
    with (OtherPool if how == "other" else ThreadPoolExecutor)(1) as pool:
        pool.submit(busy.result, 60)
        asyncio.run(story())
    assert bool(began) == (shielded != "nothing")


def test_an_old_lease_casts_no_doubt_on_the_heir_of_its_token(judge: Client) -> None:
    old = judge.acquire("python/endings/heir", ttl=LONG)
    judge.hand_off(handle := old.detach())
    heir = judge.adopt(handle)
    doubt = heir._native.await_doubt()  # As `wait_for_doubt` does on another thread.
    del old
    judge.get("python/endings/heir")
    assert not doubt.wait(0)
