"""A release, a transfer or a hand-off that another thread or task begins is not lost."""

import asyncio
import dataclasses
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from support import Relay, eventually, patient

from tidelock import AsyncClient, Client, Config, errors

LONG = 600
WAYS = ["release", "transfer", "hand_off"]


@pytest.mark.parametrize("way", WAYS)
def test_the_end_of_a_blocking_block_overtakes_no_other_threads_call(
    way: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def give_up_and_lose_the_core() -> None:
        monkeypatch.undo()
        give_up()
        block_ended.result(60)

    name, block_ended = f"python/giving-up/thread/{way}", Future[None]()
    with Client(patient()) as client, ThreadPoolExecutor(1) as another_thread:
        give_up = (lease := client.acquire(name, ttl=LONG))._give_up
        monkeypatch.setattr(lease, "_give_up", give_up_and_lose_the_core)
        with pytest.raises(errors.InDoubtError), lease:
            call = another_thread.submit(getattr(lease, way))
            eventually(lambda: not lease.safe)
        block_ended.set_result(None)
        call.result()
        assert client.get(name).holder_count == (way != "release")


@pytest.mark.parametrize("way", WAYS)
def test_a_task_may_give_up_all_its_blocks_leases_together(way: str) -> None:
    async def story() -> None:
        async def shut_down() -> None:
            await asyncio.gather(*(getattr(lease, way)() for lease in leases))

        async with AsyncClient(patient()) as client:
            names = [f"python/giving-up/together/{way}/{i}" for i in range(3)]
            leases = await client.acquire_all(names, ttl=LONG)
            with pytest.raises(errors.InDoubtError):
                async with leases[0], leases[1], leases[2]:
                    task = asyncio.create_task(shut_down())
                    await asyncio.sleep(60)
            await asyncio.wait([task])
            assert not (task.cancelled() or task.exception())

    asyncio.run(story())


@pytest.mark.parametrize("way", ["release", "transfer"])
def test_no_later_call_undoes_a_hand_off(way: str) -> None:
    with Client(patient()) as client:
        lease = client.acquire(f"python/giving-up/once/{way}", ttl=LONG)
        lease.hand_off()
        with pytest.raises(errors.InvalidError, match="handed off"):
            getattr(lease, way)()
        assert client.adopt(lease.handle).token == lease.token


def test_a_block_releases_a_lease_that_was_revoked_before_its_hand_off() -> None:
    name = "python/giving-up/revoked-in-a-block"
    with Client(patient()) as client:
        with client.acquire(name, ttl=LONG) as lease:
            client.revoke(name)
            with pytest.raises(errors.RevokedError):
                lease.hand_off()
        assert client.get(name).holder_count == 0


def test_a_lease_is_released_after_a_refused_hand_off() -> None:
    with Client(patient()) as client:
        lease = client.acquire(name := "python/giving-up/refused", ttl=LONG)
        client.revoke(name)
        with pytest.raises(errors.RevokedError):
            lease.hand_off()
        lease.release()
        assert client.get(name).holder_count == 0


def test_an_async_block_releases_a_lease_that_was_revoked_before_its_hand_off() -> None:
    async def story() -> None:
        name = "python/giving-up/revoked-in-an-async-block"
        async with (network := Relay()).carrying_async(patient()) as client:
            async with await client.acquire(name, ttl=LONG) as lease:
                network.lose_answers = network.lose_requests = True  # It hears of no revocation.
                with Client(patient()) as other:
                    other.revoke(name)
                hand_off = asyncio.create_task(lease.hand_off())
                await asyncio.sleep(0)
                network.lose_answers = network.lose_requests = False
                with pytest.raises(errors.RevokedError):
                    await hand_off
            assert (await client.get(name)).holder_count == 0

    asyncio.run(story())


def hasty() -> Config:
    return dataclasses.replace(patient(), retry_for=5, resolve_for=0.1)


def test_the_end_of_a_blocking_block_leaves_an_unknown_transfer_to_its_retry() -> None:
    with (network := Relay()).carrying(hasty()) as client:
        with client.acquire("python/giving-up/unknown", ttl=LONG, wait=60) as lease:
            network.lose_answers = True
            with pytest.raises(errors.UnknownError):
                lease.transfer()
            network.lose_answers = False
        client.release(lease.transfer())


def test_the_end_of_an_async_block_leaves_an_unknown_transfer_to_its_retry() -> None:
    async def story() -> None:
        async with (network := Relay()).carrying_async(hasty()) as client:
            async with await client.acquire("python/giving-up/async", ttl=LONG, wait=60) as lease:
                network.lose_answers = True
                with pytest.raises(errors.UnknownError):
                    await lease.transfer()
                network.lose_answers = False
            await client.release(await lease.transfer())

    asyncio.run(story())
