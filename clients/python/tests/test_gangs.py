"""Gangs, and who holds their members, on a real cluster."""

import asyncio
import math

import pytest
from support import patient

from tidelock import AsyncClient, Client, errors


def test_a_gang_is_granted_and_passed_on_as_one() -> None:
    names = [f"python/gangs/m/{i}/{'x' * (i % 200)}" for i in range(1000)]

    async def wait_behind(first: Client) -> None:
        async with AsyncClient(patient()) as second:
            rival = await second.acquire("python/gangs/rival", ttl=600)
            with pytest.raises(errors.BusyError):
                await rival.acquire_gang(names[5:7])
            waiting = asyncio.create_task(rival.acquire_gang(names[500:], wait=math.inf))
            while not (waiters := (await second.waiters(names[500])).waiters):
                assert not waiting.done()
            assert waiters[0].by.principal == "default"
            redeemed = await second.redeem(job.transfer(), ttl=600)
            assert not first.validate(names[7], gang.members[names[7]])
            assert min((await second.gang(gang.name)).members.values()) > redeemed.token
            await redeemed.release()
            assert len((await waiting).members) == 500
            await rival.release()

    with Client(patient()) as client:
        watch = client.watch(names[7])
        job = client.acquire("python/gangs/job", ttl=600)
        with pytest.raises(errors.InvalidError, match="1 to 16384"):
            job.acquire_gang(map(str, range(16385)))
        gang = job.acquire_gang(names, wait=math.inf)
        assert list(gang.members) == sorted(names)
        assert client.validate(names[7], gang.members[names[7]])
        (holder,) = client.get(names[7]).holders
        assert (holder.in_gang, holder.value) == (True, b"python/gangs/job")
        assert (holder.by.principal, holder.by.host[:4]) == ("default", "127.")
        assert client.list(names[7]).names[0].holders[0].by == holder.by
        assert int(watch.next()[0].by.time) == holder.by.time
        asyncio.run(wait_behind(client))


@pytest.mark.parametrize("changes_names", [False, True])
def test_a_gang_is_granted_just_after_a_cancelled_call(changes_names: bool) -> None:
    prefix = f"python/gangs/again/{changes_names}"
    names = [f"{prefix}/{i}" for i in range(2000)]

    async def ask_twice(client: AsyncClient, pause: float) -> None:
        async with await client.acquire(prefix, ttl=600, wait=math.inf) as job:
            first = [*names, f"{prefix}/taken"] if changes_names else names
            call = asyncio.create_task(job.acquire_gang(first, wait=math.inf))
            await asyncio.sleep(pause)
            call.cancel()
            await asyncio.wait([call])
            assert len((await job.acquire_gang(names)).members) == len(names)

    async def main() -> None:
        async with AsyncClient(patient()) as client:
            taken = await client.acquire(f"{prefix}/taken", ttl=600)
            for step in range(10):
                await ask_twice(client, step / 1000)
            await taken.release()

    asyncio.run(main())
