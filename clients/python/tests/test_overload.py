"""How a client behaves when answers are late."""

import asyncio
import os
import subprocess
import threading
import time

import pytest
from support import Relay, eventually, patient

from tidelock import AsyncClient, Client, _connection
from tidelock._clock import believe_until, now
from tidelock._connection import Connection
from tidelock._messages import Get
from tidelock._window import CONGESTED_WINDOW, MAX_IN_FLIGHT, Window

LONG = 600


def stick(client: Client, monkeypatch: pytest.MonkeyPatch) -> Connection:
    """Makes a call that every sequencer drops as too long. It is like one in an endless queue."""
    monkeypatch.setattr(_connection, "_MAX_REQUEST", 1300)
    connection = client._client._session.connection
    asyncio.run_coroutine_threadsafe(connection.call(Get("x" * 1200)), connection._loop)
    eventually(lambda: connection._probing)
    return connection


def test_a_congested_window_is_small_and_half_of_it_is_for_urgent_requests() -> None:
    async def story() -> None:
        congested = False
        window = Window(lambda: congested)
        for _ in range(100):
            await window.enter(urgent=False)
        congested = True
        ordinary = asyncio.create_task(window.enter(urgent=False))
        leaves = [await window.enter(urgent=True) for _ in range(CONGESTED_WINDOW // 2)]
        cancelled, urgent = (asyncio.create_task(window.enter(urgent=True)) for _ in range(2))
        assert not (await asyncio.wait([ordinary, cancelled, urgent], timeout=0.01))[0]

        leaves.pop()()
        cancelled.cancel()  # Just as its turn came, which it must pass on.
        await urgent
        assert not ordinary.done()

    asyncio.run(story())


def test_waiting_renewals_share_a_request_that_overtakes_the_backlog() -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            lease = (await client.acquire("python/shared-renewal", ttl=LONG)).detach()
            window = client._session._window
            leaves = [await window.enter(urgent=False) for _ in range(MAX_IN_FLIGHT)]
            backlog = asyncio.create_task(window.enter(urgent=False))  # It will keep its place.
            abandoned, first, second = (asyncio.create_task(client.renew(lease)) for _ in range(3))
            await asyncio.sleep(0.01)
            abandoned.cancel()
            await asyncio.sleep(0.01)

            asked = now()
            leaves.pop()()
            assert await first == await second >= believe_until(asked, LONG)
            await backlog

    asyncio.run(story())


def test_new_calls_share_datagrams_while_one_is_overdue(monkeypatch: pytest.MonkeyPatch) -> None:
    with (network := Relay()).carrying(patient()) as remote:
        network.lose_requests = True
        connection = stick(remote, monkeypatch)
        time.sleep(1)
        before, since = network.requests, now()
        for _ in range(200):
            asyncio.run_coroutine_threadsafe(connection.call(Get("x")), connection._loop)
            time.sleep(0.001)
        assert network.requests - before <= 4 + (now() - since) / 0.025


def test_a_lost_renewal_is_sent_again_behind_a_stuck_call(monkeypatch: pytest.MonkeyPatch) -> None:
    with (network := Relay()).carrying(patient()) as remote:
        lease = remote.acquire("python/lost-renewal", ttl=LONG)
        stick(remote, monkeypatch)
        network.lose_requests = True
        threading.Timer(1, setattr, (network, "lose_requests", False)).start()
        lease.renew()


def test_a_new_sequencer_announces_itself(monkeypatch: pytest.MonkeyPatch) -> None:
    with Client(patient()) as client:
        client.get("x")
        connection = stick(client, monkeypatch)  # So no answer can show the way.
        old = connection._active
        subprocess.run([os.environ["TIDELOCK_PROGRAM"], "failover"], check=True)
        eventually(lambda: connection._active != old)
