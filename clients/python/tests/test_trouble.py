"""A holder is told why its lease fell into doubt."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from support import patient

from tidelock import AsyncClient, Client, Trouble, errors

PAUSED_HOLDER = """
import os, signal, sys
from support import patient
from tidelock import Client

with Client(patient()) as client:
    lease = client.acquire(sys.argv[1], ttl=2)
    os.kill(os.getpid(), signal.SIGSTOP)
    print(lease.trouble)
"""


def test_a_block_says_that_it_was_preempted(request: pytest.FixtureRequest) -> None:
    name = f"python/{request.node.name}"

    async def story() -> None:
        async with AsyncClient(patient()) as holder, AsyncClient(patient()) as scheduler:
            lease = await holder.acquire(name, ttl=4)
            assert lease.trouble is None
            preemptor = asyncio.create_task(scheduler.preempt(name))
            with pytest.raises(errors.InDoubtError, match="preempted"):
                async with lease:
                    await asyncio.sleep(60)
            await (await preemptor).release()

    asyncio.run(story())


def test_a_paused_holder_is_told_so(request: pytest.FixtureRequest) -> None:
    name = f"python/{request.node.name}"
    words = sys.executable, "-c", PAUSED_HOLDER, name
    with subprocess.Popen(words, cwd=Path(__file__).parent, stdout=subprocess.PIPE) as holder:
        os.waitpid(holder.pid, os.WUNTRACED)
        with Client(patient()) as rival, rival.acquire(name, wait=60):
            holder.send_signal(signal.SIGCONT)
        assert holder.communicate()[0].decode().strip() == str(Trouble.PAUSED)


def test_a_holder_whose_key_was_revoked_is_denied(tmp_path: Path) -> None:
    config, program = patient(), os.environ["TIDELOCK_PROGRAM"]
    config.key_file = key = tmp_path / "key"
    name = f"fired-{os.getpid()}"
    subprocess.run([program, "add-principal", name, key, "--hold", name], check=True)
    with Client(config) as client:
        lease = client.acquire(name, ttl=6)
        subprocess.run([program, "revoke-principal", name], check=True)
        assert lease.wait_for_doubt(60) and lease.trouble is Trouble.DENIED
