"""Which of an identity's requests are sent, and which wait."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Callable

import pytest
from support import patient

from tidelock import AsyncClient, errors
from tidelock import _calls as c
from tidelock import _messages as m
from tidelock._clock import believe_until, now
from tidelock._codec import decode_each, encode
from tidelock._pacing import SECOND
from tidelock._window import MAX_IN_FLIGHT, MAX_QUEUED, Window

LONG = 600


async def fill(window: Window, urgent: bool, count: int) -> list[Callable[[], None]]:
    places = [await window.enter(urgent) for _ in range(count)]
    return [leave for leave in places if leave]


async def settle() -> None:
    """Lets every task run until it waits."""
    for _ in range(20):
        await asyncio.sleep(0)


def test_half_of_the_window_is_kept_for_urgent_requests_which_go_first() -> None:
    async def story() -> None:
        window = Window()
        leaves = await fill(window, urgent=False, count=128)
        ordinary = asyncio.create_task(window.enter(urgent=False))
        await settle()
        await fill(window, urgent=True, count=128)
        cancelled, urgent = (asyncio.create_task(window.enter(urgent=True)) for _ in range(2))
        await settle()
        assert not (ordinary.done() or cancelled.done() or urgent.done())

        leaves.pop()()
        cancelled.cancel()  # Just as its turn came, which it must pass on.
        await urgent
        window.hold(-128)
        await settle()
        assert not ordinary.done()
        leaves.pop()()
        await ordinary

    asyncio.run(story())


def test_a_full_backlog_refuses_at_once_but_only_its_own_kind() -> None:
    async def story() -> None:
        window = Window()
        tasks = [asyncio.create_task(window.enter(urgent=False)) for _ in range(128 + MAX_QUEUED)]
        await settle()
        assert sum(task.done() for task in tasks) == 128
        assert not await window.enter(urgent=False)
        assert await window.enter(urgent=True)

    asyncio.run(story())


def test_waiting_renewals_share_a_request_that_overtakes_the_backlog() -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            lease = (await client.acquire("python/shared-renewal", ttl=LONG)).detach()
            window = client._session._window
            leaves = await fill(window, urgent=True, count=MAX_IN_FLIGHT)
            backlog = asyncio.create_task(window.enter(urgent=False))
            abandoned, first, second = (asyncio.create_task(client.renew(lease)) for _ in range(3))
            await asyncio.sleep(0.01)
            abandoned.cancel()
            await asyncio.sleep(0.01)

            asked = now()
            leaves.pop()()
            assert await first == await second >= believe_until(asked, LONG)
            assert not backlog.done()
            window.hold(-len(leaves))
            await backlog

    asyncio.run(story())


Sent = list[tuple[m.Write, Callable[[m.Result], None]]]


@contextlib.asynccontextmanager
async def answering_by_hand() -> AsyncIterator[tuple[AsyncClient, Sent]]:
    """Gives a client that has registered, and each write that it sends with a way to answer it."""
    sent: Sent = []

    async def call(request: m.Write) -> m.Result:
        answer: asyncio.Future[m.Result] = asyncio.Future()
        sent.append((request, answer.set_result))
        return await answer

    async with AsyncClient(patient()) as client:
        await client.revoke("nothing")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(client._session.connection, "call", call)
            yield client, sent


def test_a_write_that_found_no_room_is_sent_again_only_as_the_oldest() -> None:
    async def story() -> None:
        async with answering_by_hand() as (client, sent):
            writes = asyncio.gather(client.revoke("a"), client.revoke("b"))
            await settle()
            (older, answer_older), (newer, answer_newer) = sent
            answer_newer(m.Failed(m.Reason.TOO_MANY_IN_FLIGHT, ""))
            await asyncio.sleep(0.1)
            assert len(sent) == 2

            answer_older(m.Revocation(0, 0))
            await settle()
            assert sent[2][0] == dataclasses.replace(newer, acknowledged=older.number)
            sent[2][1](m.Revocation(0, 0))
            await writes

    asyncio.run(story())


def test_writes_that_overtake_a_stuck_one_leave_numbers_for_a_release() -> None:
    async def story() -> None:
        async with answering_by_hand() as (client, sent):
            writes = asyncio.gather(*(client.revoke("a") for _ in range(129)))
            await settle()
            for _, answer in sent[1:]:
                answer(m.Revocation(0, 0))
            client._session.give_back(m.Handle(1, m.new_secret()))
            await settle()
            assert [type(write.operation) for write, _ in sent[127:]] == [m.Revoke, m.Release]

            sent[128][1](m.Released())
            sent[0][1](m.Revocation(0, 0))
            await settle()
            sent[129][1](m.Revocation(0, 0))
            await writes

    asyncio.run(story())


@pytest.mark.parametrize(
    ("reason", "cause"),
    [
        (c.Deferred.IN_PROGRESS, "no answer in time"),
        (c.Deferred.OVERLOADED, "overloaded"),
        (c.Deferred.OVER_RATE, "over its rate"),
    ],
)
def test_a_timeout_names_the_reason_for_which_the_call_was_deferred(
    reason: c.Deferred, cause: str
) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            connection = client._session.connection
            sent: list[bytes] = []
            connection._dispatcher._send = lambda _, messages: sent.append(messages)
            read = asyncio.create_task(client.get("a"))
            await settle()
            preamble, call = decode_each(c.ToFrontend, sent[0])
            reply = encode(c.Advice(preamble.timestamp, 0)) + encode(c.Deferral(call.id, reason, 0))
            connection._dispatcher.receive(reply, round(now() * SECOND))
            connection._give_up(call.id)  # As when its time is up.
            with pytest.raises(errors.NotExecutedError, match=cause):
                await read

    asyncio.run(story())
