"""Makes up to 3,000 acquires a second until SIGTERM, whether or not any is answered, and keeps what it wins.

usage: backlog.py CONFIG HISTORY_FOLDER AUTHOR
"""

import asyncio
import signal
import sys
from pathlib import Path

from runner import Witness


async def keep(witness):
    lease, _ = await witness.acquire(f"kept/{witness.word()}", 12 * 3600)
    if lease:
        lease.detach()


async def record(config, folder, author):
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    with Path(folder, f"{author}.jsonl").open("x") as history:
        witnesses = [Witness(config, history, author, timeout) for timeout in (1.7, 3, 5) * 5]
        async with asyncio.TaskGroup() as calls:
            while not stop.is_set():
                for witness in witnesses * 4:
                    calls.create_task(keep(witness))
                await asyncio.sleep(0.02)
        await asyncio.gather(*(witness.client.close() for witness in witnesses))
        history.write('{"op":"end"}\n')


asyncio.run(record(*sys.argv[1:]))
