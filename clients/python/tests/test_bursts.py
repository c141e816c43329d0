"""Very many calls that begin in one turn of the event loop."""

import asyncio

import pytest
from support import patient

from tidelock import AsyncClient


@pytest.mark.xfail(reason="a known issue: all their set-up runs before the next renewal")
def test_a_lease_outlasts_a_gather_of_very_many_reads() -> None:
    async def story() -> bool:
        async with AsyncClient(patient()) as client:
            lease = await client.acquire("python/burst", ttl=1, wait=60)
            reads = [asyncio.create_task(client.validate("python/x", 1)) for _ in range(60_000)]
            await asyncio.sleep(0)
            safe = lease.safe
            for read in reads:
                read.cancel()
            await asyncio.gather(*reads, return_exceptions=True)
            return safe

    assert asyncio.run(story())
