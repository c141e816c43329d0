"""P7b, D55: a holder keeps its leases while other clients with its key go far over their shared rate.

usage: crowd_beside_a_holder.py large-gangs | small-gangs | hand-offs | adoptions
"""
import asyncio

from lab import *

CASE = sys.argv[1]
CLIENTS, JOBS_EACH, GANG_SIZE = {
    "large-gangs": (16, 1, 1024),
    "small-gangs": (50, 16, 2),
    "hand-offs": (50, 96, 0),
    "adoptions": (50, 32, 0),
}[CASE]
cluster = Cluster()


async def crowd_in(client: tidelock.AsyncClient, job: tidelock.AsyncLease, delay: float) -> None:
    await asyncio.sleep(delay)
    if CASE == "hand-offs":
        await job.hand_off()
    elif CASE == "adoptions":
        await client.adopt(job.detach())
    else:
        await job.acquire_gang(["taken", *(f"{job.token}/{number}" for number in range(GANG_SIZE - 1))], wait=100)


async def main() -> None:
    holder, *others = (tidelock.AsyncClient(cluster.config) for _ in range(1 + CLIENTS))
    crowd = others * JOBS_EACH
    jobs = await asyncio.gather(*(client.acquire(f"job/{number}", ttl=30) for number, client in enumerate(crowd)))
    held = [await holder.acquire(name, ttl=3) for name in ["taken", *(f"held/{number}" for number in range(19))]]
    # An adopter polls only once it has its ticket, so adoptions begin before the rate does.
    delays = [0 if CASE == "adoptions" else 4 + 4 * number / len(jobs) for number in range(len(jobs))]
    calls = [] if CONTROL else [asyncio.create_task(crowd_in(*each)) for each in zip(crowd, jobs, delays, strict=True)]
    await asyncio.sleep(2)
    cluster.must("set-principal", "default", "--rate", 200)
    lapsed, margin = await asyncio.to_thread(lapses, held, 15)
    need(CONTROL or lapsed or not all(call.done() for call in calls), "the crowd had no backlog")
    verdict(not lapsed, f"{lapsed} of {len(held)} leases lapsed, and the least margin was {margin:.2f} s")


asyncio.run(main())
