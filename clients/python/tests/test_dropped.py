"""No error of the library's keeps a lease that its program has dropped, until a collection."""

import asyncio
import contextlib
import dataclasses
import gc
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from support import Relay, eventually, patient

from tidelock import AsyncClient, AsyncLease, Client, Handle, Lease, errors

LONG = 600
GONE = Handle(1, 1)
_Call = Callable[[Any, str], Any]  # For either kind of client.

# Each fails, given a name that is taken.
FAILURES: dict[str, _Call] = {
    "busy": lambda client, name: client.acquire(name),
    "waited": lambda client, name: client.acquire(name, wait=0.3),
    "all": lambda client, name: client.acquire_all([name]),
    "invalid": lambda client, _: client.get(""),
    "renew": lambda client, _: client.renew(GONE),
    "release": lambda client, _: client.release(GONE),
    "transfer": lambda client, _: client.transfer(GONE),
}


@pytest.fixture
def name(request: pytest.FixtureRequest) -> Iterator[str]:
    """A name that is taken. Meanwhile only reference counts free anything."""
    with Client(patient()) as other:
        other.acquire(taken := f"python/{request.node.name}", ttl=LONG).detach()
    gc.disable()
    yield taken
    gc.enable()


@pytest.mark.parametrize("cut_off", [False, True])
@pytest.mark.parametrize("blocking", [False, True])
@pytest.mark.parametrize("failure", FAILURES)
def test_a_failed_call_keeps_no_lease_of_its_caller(
    name: str, failure: str, blocking: bool, cut_off: bool
) -> None:
    def job(client: Client) -> weakref.ref[Lease]:
        lease = client.acquire(f"{name}/mine", ttl=LONG, wait=60)
        network.lose_answers = cut_off
        with contextlib.suppress(errors.Error):
            FAILURES[failure](client, name)
        return weakref.ref(lease)

    async def async_job(client: AsyncClient) -> weakref.ref[AsyncLease]:
        lease = await client.acquire(f"{name}/mine", ttl=LONG, wait=60)
        network.lose_answers = cut_off
        with contextlib.suppress(errors.Error):
            await FAILURES[failure](client, name)
        return weakref.ref(lease)

    async def story() -> None:
        async with network.carrying_async(config) as client:
            dropped = await async_job(client)
            network.lose_answers = False
            assert dropped() is None

    network, config = Relay(), patient()
    if cut_off:
        config = dataclasses.replace(config, retry_for=0.1, resolve_for=0.1)
    if not blocking:
        return asyncio.run(story())
    with network.carrying(config) as client:
        dropped = job(client)
        network.lose_answers = False
        assert dropped() is None


def test_a_wait_that_had_to_ask_again_does_not_keep_its_lease(name: str) -> None:
    async def take_second(client: AsyncClient) -> weakref.ref[AsyncLease]:
        first = await client.acquire(f"{name}/mine", ttl=LONG)
        # It is in its own way until the release.
        second = asyncio.create_task(client.acquire(f"{name}/mine", ttl=LONG, wait=60))
        await asyncio.sleep(0.2)
        await first.release()
        return weakref.ref(await second)

    async def story() -> None:
        async with AsyncClient(patient()) as client:
            dropped = await take_second(client)
            await asyncio.sleep(0)
            assert dropped() is None

    asyncio.run(story())


def test_a_client_whose_loop_has_closed_keeps_no_lease_and_no_place(name: str) -> None:
    """Nobody could release such a lease, or hear that a wait had won one."""

    async def story() -> tuple[AsyncClient, AsyncLease, asyncio.Task[AsyncLease]]:
        client = AsyncClient(patient())
        lease = await client.acquire(f"{name}/held", ttl=2, wait=60)
        wait = asyncio.create_task(client.acquire(name, ttl=2, wait=LONG))
        while not (await client.get(name)).waiter_count:  # noqa: ASYNC110
            await asyncio.sleep(0.005)
        return client, lease, wait

    with Client(patient()) as other:
        with contextlib.closing(asyncio.new_event_loop()) as loop:
            client, lease, wait = loop.run_until_complete(story())
        eventually(lambda: not other.get(name).waiter_count)
        eventually(lambda: not other.get(f"{name}/held").holder_count)
        assert not lease.safe and not wait.done()
        asyncio.run(client.close())


def test_a_stopped_loop_wins_no_lease(name: str) -> None:
    """The leases that it has collected stay, since the loop may only be busy."""

    async def story() -> tuple[AsyncClient, AsyncLease, asyncio.Task[AsyncLease]]:
        client = AsyncClient(patient())
        held = await client.acquire(f"{name}/held", ttl=4, wait=60)
        wait = asyncio.create_task(client.acquire(f"{name}/line", ttl=4, wait=LONG))
        while not (await client.get(f"{name}/line")).waiter_count:  # noqa: ASYNC110
            await asyncio.sleep(0.005)
        return client, held, wait

    with Client(patient()) as other, asyncio.Runner() as runner:
        with other.acquire(f"{name}/line", ttl=LONG):
            _client, held, _wait = runner.run(story())
        # A rival in the line would win whenever the stopped loop's client is slow to confirm.
        eventually(lambda: not other.get(f"{name}/line").holder_count)
        other.acquire(f"{name}/line", wait=60)
        assert other.validate(f"{name}/held", held.token)
