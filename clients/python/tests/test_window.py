"""Which of an identity's requests are sent, which are urgent, and which wait."""

import asyncio
import dataclasses
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NamedTuple

import pytest
from support import patient

from tidelock import AsyncClient, AsyncLease, Standing, errors
from tidelock import _calls as c
from tidelock import _messages as m
from tidelock._clock import SECOND, believe_until, now
from tidelock._codec import Opaque, decode
from tidelock._dispatcher import Refusal
from tidelock._lanes import MAX_CONFIRMS, MAX_URGENT_POLLS_OVER_RATE
from tidelock._window import MAX_IN_FLIGHT, MAX_QUEUED, MAX_RESUMED, Job, Window

HOUR, REVOKED = 3600, m.Revocation(0, 0)


def handle(token: int) -> m.Handle:
    return m.Handle(token, Opaque(0))


async def settle() -> None:
    """Lets every task run until it waits."""
    for _ in range(20):
        await asyncio.sleep(0)


class Sent(NamedTuple):
    write: m.Write
    urgent: bool
    id: int


class ByHand(AsyncClient):
    """A client that has registered, and whose calls get only the answers that a test gives."""

    async def begin(self) -> None:
        await self.revoke("nothing")
        self.dispatcher, self.tasks = (
            self._session.connection._dispatcher,
            list[asyncio.Task[Any]](),
        )
        self.dispatcher._send, self.newest = lambda *_: None, self.dispatcher._last_call

    def start(self, *work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        self.tasks += map(asyncio.create_task, work)
        return self.tasks[-1]

    async def sent(self) -> list[Sent]:
        """The calls that the test has not seen."""
        await settle()
        calls = [decode(c.Call, call.message) for call in self.dispatcher._calls.values()]
        seen, self.newest = self.newest, self.dispatcher._last_call
        return [Sent(decode(m.Request, x.body), x.urgent, x.id) for x in calls if x.id > seen]

    async def next(self) -> Sent:
        while not (sent := await self.sent()):  # noqa: ASYNC110
            await asyncio.sleep(0.005)
        [only] = sent
        return only

    def answer(self, to: Sent, result: m.Result) -> None:
        self.dispatcher._calls.pop(to.id).on_answer(result)

    def lease_due_in(self, seconds: float) -> AsyncLease:
        return AsyncLease(self._session, handle(0), HOUR, now() + 3000 + seconds, auto_renew=False)


def by_hand(story: Callable[[ByHand], Awaitable[None]]) -> Callable[[], None]:
    async def run() -> None:
        async with ByHand(patient()) as client, asyncio.timeout(50):
            await client.begin()
            await story(client)
            client._session.connection.close()
            await asyncio.gather(*client.tasks, client.close(), return_exceptions=True)

    return lambda: asyncio.run(run())


@by_hand
async def test_requests_made_together_share_a_batch_and_later_ones_wait(client: ByHand) -> None:
    client.start(client.revoke("a"), client.revoke("b"))
    first, second = await client.sent()
    client.start(*(client.release(handle(token)) for token in range(129)))
    client.answer(first, REVOKED)
    assert not await client.sent()
    client.answer(second, REVOKED)
    assert [sent.urgent for sent in await client.sent()] == [False] * 128


@by_hand
async def test_batches_of_costly_writes_grow_only_while_the_rate_keeps_up(client: ByHand) -> None:
    async def answer_batch(size: int) -> None:
        batch = await client.sent()
        assert len(batch) == size
        for sent in batch:
            client.answer(sent, REVOKED)

    client.start(*(client.revoke("a") for _ in range(62)))
    for size in 6, 12, 22, 22:
        await answer_batch(size)
    await settle()  # With none waiting, it starts again.
    client.start(*(client.revoke("a") for _ in range(18)))
    await answer_batch(6)
    client.dispatcher.last_refusal = Refusal(c.Deferred.OVER_RATE, round((now() + HOUR) * SECOND))
    await answer_batch(6)


@by_hand
async def test_a_confirm_and_a_due_renewal_overtake_the_batch(client: ByHand) -> None:
    client.start(client.acquire("a", wait=HOUR))
    client.answer(await client.next(), m.Queued(5, 0))
    assert (await client.next()).urgent
    client.start(client.revoke("a"))
    assert not (await client.next()).urgent
    client.start(client.lease_due_in(0).renew())
    assert (await client.next()).urgent
    lease = AsyncLease(client._session, handle(1), HOUR, now() + HOUR / 2, auto_renew=True)
    assert (await client.next()).urgent
    lease.detach()


@by_hand
async def test_a_turn_that_was_won_as_an_outage_began_is_renewed_and_kept(client: ByHand) -> None:
    client._session.config.resolve_for = 0.001
    acquired = client.start(client.acquire("a", ttl=0.1, wait=math.inf, auto_renew=False))
    client.answer(await client.next(), m.Queued(5, 0))
    confirm = await client.next()
    client.dispatcher._calls.pop(confirm.id).on_answer(None)  # As when its retries are over.
    resolving = await client.next()
    assert resolving.write.operation == m.Resolve()
    await asyncio.sleep(0.1)
    client.answer(resolving, m.Granted(6, 0.1))

    renewal, sent = await client.next(), now()
    assert isinstance(renewal.write.operation, m.Renew)
    client.answer(renewal, m.Renewed(HOUR))
    assert now() < (await acquired).safe_until <= believe_until(sent, HOUR)


@by_hand
async def test_a_turn_is_kept_though_a_second_outage_meets_its_renewal(client: ByHand) -> None:
    client._session.config.resolve_for = 0.001
    acquired = client.start(client.acquire("a", ttl=0.1, wait=math.inf, auto_renew=False))
    client.answer(await client.next(), m.Queued(5, 0))
    confirm = await client.next()
    await asyncio.sleep(0.1)
    client.answer(confirm, m.Granted(6, 0.1))
    client.dispatcher._calls.pop((await client.next()).id).on_answer(None)  # Its retries are over.
    resolving = await client.next()
    await asyncio.sleep(0.1)
    client.answer(resolving, m.Renewed(0.1))

    renewal = await client.next()
    assert isinstance(renewal.write.operation, m.Renew)
    client.answer(renewal, m.Renewed(HOUR))
    assert now() < (await acquired).safe_until


def test_one_clients_waits_for_a_name_are_served_in_order() -> None:
    async def story() -> None:
        name, order = "python/turns", list[int]()

        async def take_turns(who: int) -> None:
            for _ in range(3):
                lease = await client.acquire(name, ttl=HOUR / 6, wait=math.inf)
                order.append(who)
                await asyncio.sleep(0.02)
                await lease.release()

        async with AsyncClient(patient()) as client, asyncio.timeout(120):
            held = await client.acquire(name, ttl=HOUR / 6)
            tasks = [asyncio.create_task(take_turns(who)) for who in range(3)]
            await settle()
            with pytest.raises(errors.BusyError):
                await client.acquire(name, wait=0.1)
            await held.release()
            await asyncio.gather(*tasks)
        assert order == [0, 1, 2] * 3

    asyncio.run(story())


async def wait_for_many(client: ByHand, count: int) -> list[Sent]:
    """Puts so many waits in line, and gives the polls that come out."""
    client.start(*(client.acquire(str(i), wait=HOUR) for i in range(count)))
    for place, sent in enumerate(await client.sent()):
        client.answer(sent, m.Queued(place, 0))
    await settle()
    await asyncio.sleep(0.3)  # Their timers are due before this one.
    return await client.sent()


@by_hand
async def test_many_waits_leave_room_for_a_renewal_a_call_and_a_turn(client: ByHand) -> None:
    assert len(await wait_for_many(client, 128)) == MAX_CONFIRMS
    client.start(client.lease_due_in(0).renew())
    assert (await client.next()).urgent
    client.start(client.revoke("a"))
    assert not (await client.next()).urgent
    for turn in client._session.connection.waiters.values():
        turn.set()
    assert [sent.urgent for sent in await client.sent()] == [True] * MAX_CONFIRMS


@by_hand
async def test_the_polls_of_many_waits_are_ordinary_only_over_the_rate(client: ByHand) -> None:
    first, second, *_ = await wait_for_many(client, MAX_CONFIRMS + 2)
    client.answer(first, m.Queued(0, 0))
    assert (await client.next()).urgent
    client.dispatcher.last_refusal = Refusal(c.Deferred.OVER_RATE, int((now() + HOUR) * SECOND))
    client.answer(second, m.Queued(1, 0))
    assert not (await client.next()).urgent


@by_hand
async def test_over_the_rate_a_renewal_is_behind_only_a_few_polls(client: ByHand) -> None:
    client.dispatcher.last_refusal = Refusal(c.Deferred.OVER_RATE, int((now() + HOUR) * SECOND))
    polls = await wait_for_many(client, MAX_CONFIRMS)
    assert [sent.urgent for sent in polls] == [True] * MAX_URGENT_POLLS_OVER_RATE
    for turn in client._session.connection.waiters.values():
        turn.set()
    assert len(await client.sent()) == MAX_CONFIRMS - MAX_URGENT_POLLS_OVER_RATE


@by_hand
async def test_over_the_rate_polls_leave_the_last_write_numbers_to_renewals(client: ByHand) -> None:
    client.dispatcher.last_refusal = Refusal(c.Deferred.OVER_RATE, int((now() + HOUR) * SECOND))
    client.start(client.acquire("a", wait=HOUR))
    joining = await client.next()
    who = client._session._identity
    assert who
    who.open.update(range(who.last + 1, who.last + 201))  # As if those writes were out.
    who.last += 200
    client.answer(joining, m.Queued(5, 0))
    await asyncio.sleep(0.3)
    assert not await client.sent()
    who.open.clear()
    assert (await client.next()).urgent


@by_hand
async def test_over_the_rate_polls_slow_down_for_a_starved_read(client: ByHand) -> None:
    client.dispatcher.last_refusal = Refusal(c.Deferred.OVER_RATE, int((now() + HOUR) * SECOND))
    client.start(client.acquire("a", wait=HOUR))
    joining, began = await client.next(), now()
    client.answer(joining, m.Queued(5, 0))
    poll = await client.next()
    client.start(client.get("b"))
    await client.next()
    await asyncio.sleep(0.5)
    client.answer(poll, m.Queued(5, 0))
    assert (await client.next()).urgent
    assert now() - began > 1


@by_hand
async def test_waiting_renewals_share_a_request_sent_after_all_were_asked(client: ByHand) -> None:
    client.start(client.revoke("a"))
    batch, lease = await client.next(), client.lease_due_in(60)
    abandoned, first, second = (client.start(lease.renew()) for _ in range(3))
    await settle()
    abandoned.cancel()
    assert not await client.sent()

    asked = now()
    client.answer(batch, REVOKED)
    client.answer(await client.next(), m.Renewed(HOUR))
    await asyncio.gather(first, second)
    assert lease.safe_until >= believe_until(asked, HOUR)


@by_hand
async def test_a_renewal_does_not_share_a_request_that_is_out(client: ByHand) -> None:
    client.start(client.renew(handle(1)))
    first = await client.next()
    client.start(client.renew(handle(1)))
    assert (await client.next()).write.number == first.write.number + 1


@by_hand
async def test_one_renewal_of_a_lease_is_promoted_when_it_falls_due(client: ByHand) -> None:
    client.start(client.revoke("a"))
    await client.next()
    lease = client.lease_due_in(0.1)
    client.start(lease.renew())
    assert (await client.next()).urgent
    client.start(lease.renew(60))
    assert not await client.sent()


@by_hand
async def test_a_later_renewal_falls_due_only_when_no_urgent_one_is_out(client: ByHand) -> None:
    client.start(client.revoke("a"), client.renew(handle(1)))  # Neither is ever answered.
    await client.sent()
    lease = AsyncLease(client._session, handle(0), 0.6, now(), auto_renew=False)
    client.start(lease.renew())
    urgent = await client.next()
    client.start(lease.renew(60), lease.renew(120))
    for _ in range(2):
        await asyncio.sleep(0.5)
        assert not await client.sent()
        client.answer(urgent, m.Renewed(0))
        urgent = await client.next()
        assert urgent.urgent


@by_hand
async def test_a_due_renewal_promotes_the_request_that_it_shares(client: ByHand) -> None:
    client.start(client.revoke("a"))
    await client.next()
    client.start(client.lease_due_in(600).renew())
    assert not await client.sent()
    client.start(client.renew(handle(0)))
    assert (await client.next()).urgent


@by_hand
async def test_a_write_that_is_being_resolved_is_still_out(client: ByHand) -> None:
    abandoned = client.start(client.revoke("a"))
    await client.next()
    abandoned.cancel()
    resolving = await client.next()
    client.start(client.revoke("a"))
    assert not await client.sent()
    client.answer(resolving, m.NotExecuted())
    assert (await client.next()).write.number == resolving.write.number + 1


@by_hand
async def test_the_batch_is_promoted_when_an_urgent_write_needs_its_numbers(client: ByHand) -> None:
    client.start(client.revoke("a"))
    stuck = await client.next()
    client.start(*(client.renew(handle(token)) for token in range(1, MAX_IN_FLIGHT)))
    for renewal in await client.sent():
        client.answer(renewal, m.Renewed(0))
    assert not await client.sent()
    client.start(client.renew(handle(MAX_IN_FLIGHT)))
    again = await client.next()
    assert (again.write, again.urgent) == (stuck.write, True)
    client.answer(again, REVOKED)
    assert (await client.next()).write.number == stuck.write.number + MAX_IN_FLIGHT


@by_hand
async def test_an_urgent_write_without_room_promotes_the_batch_and_waits(client: ByHand) -> None:
    client.start(client.revoke("a"))
    older = await client.next()
    client.start(client.renew(handle(1)))
    client.answer(newer := await client.next(), m.Failed(m.Reason.TOO_MANY_IN_FLIGHT, ""))
    again = await client.next()
    assert (again.write, again.urgent) == (older.write, True)
    await asyncio.sleep(0.1)
    assert not await client.sent()

    client.answer(again, REVOKED)
    as_oldest = dataclasses.replace(newer.write, acknowledged=older.write.number)
    assert (await client.next()).write == as_oldest


@by_hand
async def test_the_oldest_few_without_room_go_together_and_ahead_of_a_batch(client: ByHand) -> None:
    sent = []
    for token in range(1, MAX_RESUMED + 3):
        client.start(client.renew(handle(token)))
        sent.append(await client.next())
    for later in sent[1:]:
        client.answer(later, m.Failed(m.Reason.TOO_MANY_IN_FLIGHT, ""))
    assert not await client.sent()
    client.start(client.revoke("a"))
    assert not await client.sent()

    client.answer(sent[0], m.Renewed(1))
    again = await client.sent()
    assert {each.write.number for each in again} == {each.write.number for each in sent[1:-1]}
    client.answer(min(again, key=lambda each: each.write.number), m.Renewed(1))
    last, batch = await client.sent()
    assert (last.write.number, batch.urgent) == (sent[-1].write.number, False)


@by_hand
async def test_a_keepalive_is_urgent(client: ByHand) -> None:
    client._session.connection._key_file.changed_at = now()
    client.start(client.revoke("a"))
    keepalive = await client.next()
    assert (keepalive.write.operation, keepalive.urgent) == (m.Resolve(), True)


@by_hand
async def test_the_registration_that_a_renewal_begins_is_urgent(client: ByHand) -> None:
    client.start(client.revoke("a"))
    client.answer(await client.next(), m.Failed(m.Reason.UNKNOWN_CLIENT, ""))
    await settle()
    client.start(client.renew(handle(1)))
    registration = await client.next()
    assert (type(registration.write).__name__, registration.urgent) == ("Register", True)


@by_hand
async def test_a_late_grant_is_renewed_before_it_is_handed_over(client: ByHand) -> None:
    acquired = client.start(client.acquire_all(["a", "b"]))
    asked = await client.next()
    await asyncio.sleep(0.1)
    client.answer(asked, m.GrantedAll([1, 2], 0.1))
    for renewal in await client.sent():
        assert renewal.urgent
        client.answer(renewal, m.Renewed(HOUR))
    assert [lease.standing for lease in await acquired] == [Standing.HELD] * 2


@by_hand
async def test_a_prompt_grant_costs_no_renewal(client: ByHand) -> None:
    acquired = client.start(client.acquire("a"))
    client.answer(await client.next(), m.Granted(1, HOUR))
    assert not await client.sent()
    (await acquired).detach()


@by_hand
async def test_a_late_grant_is_released_if_its_caller_is_cancelled(client: ByHand) -> None:
    acquired = client.start(client.acquire("a"))
    asked = await client.next()
    await asyncio.sleep(0.1)
    client.answer(asked, m.Granted(1, 0.1))
    await client.next()
    acquired.cancel()
    assert m.Release in [type(sent.write.operation) for sent in await client.sent()]


@by_hand
async def test_a_timeout_names_the_reason_for_which_a_call_was_deferred(client: ByHand) -> None:
    for reason, cause in enumerate(["no answer in time", "overloaded", "over its rate"]):
        read, dispatcher = client.start(client.get("a")), client.dispatcher
        id, at = (await client.next()).id, round(now() * SECOND)
        dispatcher._on_deferral(c.Deferral(id, c.Deferred(reason), 0), at, at)
        dispatcher.give_up()  # As when its time is up.
        with pytest.raises(errors.NotExecutedError, match=cause):
            await read


def test_a_full_backlog_refuses_at_once_but_only_its_own_kind() -> None:
    async def story() -> None:
        window = Window()
        await window.enter(Job())
        tasks = [asyncio.create_task(window.enter(Job())) for _ in range(MAX_QUEUED)]
        await settle()
        assert not any(task.done() for task in tasks)
        assert not await window.enter(Job())
        assert await window.enter(Job(urgent=True))

    asyncio.run(story())


@by_hand
async def test_a_release_waits_though_the_backlog_is_full(client: ByHand) -> None:
    client.start(client.revoke("a"))
    first, queue = await client.next(), client._session._window._ordinary
    queue.update(others := {Job(): None for _ in range(MAX_QUEUED)})
    released = client.start(client.release(handle(7)))
    await settle()
    assert not released.done()
    for job in others:
        del queue[job]
    client.answer(first, REVOKED)
    assert (await client.next()).write.operation == m.Release(handle(7))


@by_hand
async def test_a_renewal_that_took_long_to_fail_is_repeated_at_once(client: ByHand) -> None:
    lease = AsyncLease(client._session, handle(0), 2, now() + 1, auto_renew=True)
    renewal = await client.next()
    await asyncio.sleep(0.11)
    failed_at = now()
    client.answer(renewal, m.NotExecuted())
    await client.next()
    assert lease._entry
    assert lease._entry.not_before < failed_at
