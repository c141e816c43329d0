"""Adoption, cordons, conditions, preemption and elections, on a real cluster."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import patient

from tidelock import AsyncClient, ChangeKind, Client, CordonState, Handle, errors


def test_a_leader_cordons_and_preempts() -> None:
    election, machine = "python/scheduling-leader", "python/scheduling/machine"
    with (
        ThreadPoolExecutor() as pool,
        Client(patient()) as leader,
        Client(patient()) as runner,
    ):
        seen = runner.observe(election)
        assert seen.next() is None
        term = leader.campaign(election, ttl=600, value=b"here")
        assert (holder := seen.next())
        assert holder.value == b"here"
        leads = election, term.token

        watch = leader.watch(machine)
        with runner.acquire(machine, ttl=30) as first:
            saved = Handle.parse(first.handle.text())
            with pytest.raises(errors.InvalidError, match="saved handle"):
                leader.release(saved)
            first.hand_off()
            job = runner.adopt(saved)
        assert (first.safe, job.token) == (False, first.token)
        job.set_value(b"running")
        assert leader.cordon(machine, "fan", if_held=leads) == CordonState(True, 1)
        info = leader.get(machine)
        assert (info.cordon, [each.value for each in info.holders]) == ("fan", [b"running"])
        with pytest.raises(errors.BusyError, match="cordoned"):
            leader.preempt(machine)
        leader.uncordon(machine)

        preempted = pool.submit(leader.preempt, machine, job.token, ttl=600, if_held=leads)
        assert job.wait_for_doubt()
        job.release()
        assert preempted.result().safe
        kinds: list[ChangeKind] = []
        while len(kinds) < 8:
            kinds += [change.kind for change in watch.next()]
        assert " ".join(kind.name for kind in kinds) == (
            "GRANTED UPDATED UPDATED CORDONED UNCORDONED REVOKED RELEASED GRANTED"
        )

        term.release()
        assert seen.next() is None
        with pytest.raises(errors.ConditionFailedError):
            leader.acquire(machine + "2", if_held=leads)
        with pytest.raises(errors.InvalidError):
            leader.revoke(machine, if_held=election)  # type: ignore[arg-type]


def test_a_block_hands_its_lease_off() -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as old, AsyncClient(patient()) as successor:
            async with await old.campaign("python/scheduling-handed", ttl=600) as first:
                await first.set_value(b"restarting")
                await first.hand_off()
            async with await successor.adopt(first.handle) as second:
                assert (leader := await old.observe("python/scheduling-handed").next())
                assert (leader.token, leader.value) == (first.token, b"restarting")
                assert second.safe
                with pytest.raises(errors.GoneError):
                    await old.adopt(first.handle)

    asyncio.run(story())
