"""No error of the library's keeps a lease that its program has dropped, until a collection."""

import asyncio
import contextlib
import gc
import weakref
from collections.abc import Awaitable, Callable, Iterator

import pytest
from support import Relay, eventually, patient

from tidelock import AsyncClient, AsyncLease, Client, Handle, errors
from tidelock._codec import Opaque

LONG = 600
GONE = Handle(1, Opaque(1))
_Call = Callable[[AsyncClient, str], Awaitable[object]]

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
    def cut() -> None:
        if cut_off:
            config = client._client._session.config
            network.lose_answers, config.retry_for, config.resolve_for = True, 0.1, 0.1

    def job() -> weakref.ref[AsyncLease]:
        async def call() -> None:
            await FAILURES[failure](client._client, name)

        lease = client.acquire(f"{name}/mine", ttl=LONG)
        cut()
        with contextlib.suppress(errors.Error):
            client._loop.run(call())
        return weakref.ref(lease._lease)

    async def async_job() -> weakref.ref[AsyncLease]:
        lease = await client._client.acquire(f"{name}/mine", ttl=LONG)
        cut()
        with contextlib.suppress(errors.Error):
            await FAILURES[failure](client._client, name)
        return weakref.ref(lease)

    with (network := Relay()).carrying(patient()) as client:
        dropped = job() if blocking else client._loop.run(async_job())
        network.lose_answers = False
        eventually(lambda: dropped() is None)


def test_a_wait_that_had_to_ask_again_does_not_keep_its_lease(name: str) -> None:
    async def story() -> weakref.ref[AsyncLease]:
        first = await client._client.acquire(f"{name}/mine", ttl=LONG)
        # It is in its own way until the release.
        second = asyncio.create_task(client._client.acquire(f"{name}/mine", ttl=LONG, wait=60))
        await asyncio.sleep(0.2)
        await first.release()
        return weakref.ref(await second)

    with Client(patient()) as client:
        dropped = client._loop.run(story())
        eventually(lambda: dropped() is None)
