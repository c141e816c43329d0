"""Calls that meet a signal or a cancellation, on a real cluster."""

import asyncio
import signal
import threading
from collections.abc import Callable

import pytest
from support import eventually, patient

from tidelock import AsyncClient, Client, _waiting, errors
from tidelock._native import Call

LONG = 600


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


def _interrupt(call: Callable[[], object]) -> object:
    """As by a signal whose handler is slow to raise. Keep the result, as a handler would."""

    def interrupted(call: Call, _: float) -> None:
        assert call.wait(60)
        raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt) as caught:
        patch.setattr(_waiting, "wait", interrupted)
        call()
    return caught


def test_a_watch_skips_nothing(name: str) -> None:
    with Client(patient()) as client:
        watch = client.watch(name)
        lease = client.acquire(name, ttl=LONG)
        _interrupt(watch.next)
        resumed = client.watch(name, after=watch.revision)
        lease.release()
        assert watch.next()[0].kind.name == resumed.next()[0].kind.name == "GRANTED"


@pytest.mark.parametrize("how", ["acquire", "acquire_all", "redeem", "transfer", "transfer-handle"])
def test_what_the_call_won_is_given_back(name: str, how: str) -> None:
    with Client(patient()) as client:
        if how == "acquire":
            caught = _interrupt(lambda: client.acquire(name, ttl=LONG))
        elif how == "acquire_all":
            caught = _interrupt(lambda: client.acquire_all([name + "/other", name], ttl=LONG))
        elif how == "redeem":
            ticket = client.acquire(name, ttl=LONG).transfer()
            caught = _interrupt(lambda: client.redeem(ticket, ttl=LONG))
        elif how == "transfer":
            caught = _interrupt(client.acquire(name, ttl=LONG).transfer)
        else:
            handle = client.acquire(name, ttl=LONG).detach()
            caught = _interrupt(lambda: client.transfer(handle))
        eventually(lambda: client.get(name).holder_count == 0)
        assert caught


def test_a_signal_ends_a_wait_in_line(name: str) -> None:
    def interrupt() -> None:
        eventually(lambda: holder.get(name).waiter_count)
        while not ended.wait(0.2):  # One that comes just before the thread sleeps does not wake it.
            signal.pthread_kill(main, signal.SIGUSR1)

    def on_signal(*_: object) -> None:
        if not ended.is_set():
            ended.set()
            raise KeyboardInterrupt

    main, ended = threading.get_ident(), threading.Event()
    signal.signal(signal.SIGUSR1, on_signal)
    with Client(patient()) as holder, holder.acquire(name, ttl=LONG), Client(patient()) as waiter:
        threading.Thread(target=interrupt).start()
        with pytest.raises(KeyboardInterrupt):
            waiter.acquire(name, wait=LONG)
        eventually(lambda: not holder.get(name).waiter_count)


def test_a_clean_up_after_a_cancellation_can_wait(name: str) -> None:
    """Until Python 3.11.3, a timeout in a task that is being cancelled raised CancelledError."""

    async def story() -> None:
        async with AsyncClient(patient()) as client, AsyncClient(patient()) as rival:
            await client.acquire(name, ttl=LONG)
            asyncio.current_task().cancel()  # type: ignore[union-attr]
            try:
                await asyncio.sleep(LONG)
            except asyncio.CancelledError:
                with pytest.raises(errors.BusyError):
                    await rival.acquire(name, wait=0.5)
                assert await (await client.watch(name)).next(wait=0.3) == []

    asyncio.run(story())


def test_an_interrupted_adoption_is_kept_for_its_retry(name: str) -> None:
    with Client(patient()) as client:
        old = client.acquire(name, ttl=LONG)
        old.hand_off()
        _interrupt(lambda: client.adopt(old.handle))
        with client.adopt(old.handle) as lease:
            lease.renew()
            assert lease.token == old.token


def test_a_retry_goes_on_from_an_adoption_that_has_yet_to_be_cancelled(name: str) -> None:
    async def main() -> None:
        async with AsyncClient(patient()) as client:
            old = (await client.acquire(name, ttl=6)).detach()
            first = asyncio.create_task(client.adopt(old))
            while await client.validate(name, old.token):
                pass
            asyncio.get_running_loop().call_later(0.2, first.cancel)
            await (await client.adopt(old)).release()

    asyncio.run(main())


def test_a_retry_goes_on_from_a_transfer_that_has_yet_to_be_cancelled(name: str) -> None:
    async def main() -> None:
        async with AsyncClient(patient()) as client:
            lease = await client.acquire(name, ttl=LONG)
            first = asyncio.create_task(lease.transfer())
            await asyncio.sleep(0)
            # Another callback stalls the loop, so the cancelled task runs only much later.
            asyncio.get_running_loop().call_soon(threading.Event().wait, 0.3)
            first.cancel()
            await (await client.redeem(await lease.transfer())).release()

    asyncio.run(main())
