"""A cancellation does not stop a thread, so the name stays taken for as long as it was promised."""

import asyncio
import contextlib
import threading

import pytest
from support import patient

from tidelock import AsyncClient, AsyncLease, errors, now

LONG = 600


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


async def _is_held(client: AsyncClient, name: str) -> bool:
    await asyncio.sleep(0.3)  # For a release that should not be on its way.
    return (await client.get(name)).holder_count > 0


@pytest.mark.parametrize("doubted", ["own", "outer", "inner", "inner-in-a-group"])
def test_a_cancelled_block_is_not_released_under_its_thread(name: str, doubted: str) -> None:
    step_ends = threading.Event()

    async def step(client: AsyncClient, lease: AsyncLease, its_name: str) -> None:
        await client.revoke(its_name)
        with contextlib.suppress(errors.RevokedError):
            await lease.renew()
        await asyncio.to_thread(step_ends.wait, 60)

    async def inner(client: AsyncClient, other: AsyncLease) -> None:
        async with other:
            await step(client, other, name + "/other")

    async def work(client: AsyncClient, lease: AsyncLease, other: AsyncLease) -> None:
        async with other if doubted == "outer" else contextlib.nullcontext(), lease:
            if doubted == "own":
                await step(client, lease, name)
            elif doubted == "outer":
                await step(client, other, name + "/other")
            elif doubted == "inner":
                await inner(client, other)
            else:
                async with asyncio.TaskGroup() as group:
                    group.create_task(inner(client, other))

    async def story() -> None:
        async with AsyncClient(patient()) as client:
            lease, other = await client.acquire_all([name, name + "/other"], ttl=LONG)
            with pytest.raises((errors.InDoubtError, ExceptionGroup)):
                await work(client, lease, other)
            held = await _is_held(client, name)
            step_ends.set()
            assert (held, lease.safe) == (True, False)

            await lease.release()  # The program may know better.
            assert (await client.get(name)).holder_count == 0

    asyncio.run(story())


@pytest.mark.parametrize("detached", [False, True])
def test_it_is_released_at_its_last_safe_until_unless_detached(name: str, detached: bool) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client, asyncio.timeout(60):
            lease = await client.acquire(name, ttl=LONG, auto_renew=False)
            with pytest.raises(errors.InDoubtError):
                async with lease:
                    promised = lease._until = now() + 1
                    await asyncio.sleep(LONG)
            if detached and now() < promised - 0.1:
                lease.detach()
                await asyncio.sleep(1)
                assert await _is_held(client, name)
                return
            while (await client.get(name)).holder_count:  # noqa: ASYNC110
                await asyncio.sleep(0.005)
            assert now() >= promised

    asyncio.run(story())


def test_a_block_that_its_program_cancels_is_released_at_once(name: str) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            lease = await client.acquire(name, ttl=LONG)
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0), lease:
                    await asyncio.sleep(LONG)
            assert (await client.get(name)).holder_count == 0

    asyncio.run(story())
