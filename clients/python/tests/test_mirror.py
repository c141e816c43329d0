import asyncio
import uuid

import pytest
from support import patient

from tidelock import AsyncClient, Client, errors

LONG = 600


def test_a_mirror_loads_and_follows_its_prefix() -> None:
    client, name = Client(patient()), f"python/mirror/{uuid.uuid4()}"
    first = client.acquire(f"{name}/a", ttl=LONG, value=b"ada")
    mirror = client.mirror(name)
    loaded = mirror.next(0)
    assert loaded.everything
    assert [info.holders[0].value for info in mirror.snapshot().names] == [b"ada"]

    first.release()
    second = client.acquire(f"{name}/b", ttl=LONG, limit=3)
    assert mirror.sync() <= mirror.revision
    update = mirror.next(loaded.revision)
    assert update.names == [f"{name}/a", f"{name}/b"]
    assert mirror.get(f"{name}/a").holders == []
    (holder,) = mirror.get(f"{name}/b").holders
    assert (holder.token, holder.limit) == (second.token, 3)
    assert mirror.next(update.revision, wait=0).names == []

    mirror.close()
    with pytest.raises(errors.NotExecutedError):
        mirror.sync()
    with pytest.raises(errors.InvalidError, match="255"):
        client.mirror("x" * 256)
    client.close()


def test_a_sync_waits_for_the_members_of_a_released_gang() -> None:
    client, name = Client(patient()), f"python/mirror/{uuid.uuid4()}"
    members = [f"{name}/{index:0200}" for index in range(8192)]  # Long names take longer to end.
    job = client.acquire(name, ttl=LONG)
    job.acquire_gang(members)
    mirror = client.mirror(members[-1])
    assert mirror.get(members[-1]).holders
    job.release()
    mirror.sync()
    assert mirror.get(members[-1]).holders == []
    client.close()


def test_a_cancelled_wait_loses_no_update() -> None:
    name = f"python/mirror/{uuid.uuid4()}"

    async def story() -> list[str]:
        async with AsyncClient(patient()) as client:
            mirror = await client.mirror(name)
            seen = await mirror.sync()
            waiting = asyncio.create_task(mirror.next(seen))
            await client.acquire(name, ttl=LONG)
            waiting.cancel()
            return (await mirror.next(seen)).names

    assert asyncio.run(story()) == [name]
