"""Programs with a fence, each in a process of its own, on a real cluster."""

import asyncio
import contextlib
import ctypes
import gc
import os
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from support import eventually, patient
from test_pid_namespace import FORBIDDEN, as_process_1

from tidelock import AsyncClient, Client, Lease, Standing, errors

TTL, LONG = 4, 600
Program = Callable[[str], object]


def _fenced(name: str, client: Client | None = None, auto_renew: bool = True) -> Lease:
    lease = (client or Client(patient())).acquire(name, ttl=TTL, wait=60, auto_renew=auto_renew)
    lease.fence()
    print(flush=True)
    return lease


def holds_the_interpreters_lock(name: str) -> None:
    with _fenced(name, auto_renew=False):
        ctypes.PyDLL(None).sleep(LONG)


def is_renewed_while_it_holds_the_interpreters_lock(name: str) -> None:
    with _fenced(name):
        ctypes.PyDLL(None).sleep(2 * TTL)


def is_stopped(name: str) -> None:
    with _fenced(name):
        os.kill(os.getpid(), signal.SIGSTOP)


def closes_its_client(name: str) -> object:
    with Client(patient()) as client:
        return _fenced(name, client)


def drops_its_lease(name: str) -> None:
    _fenced(name)
    gc.collect()


async def _doubted_block(name: str, releases: bool) -> None:
    async with AsyncClient(patient()) as client:
        with contextlib.suppress(errors.InDoubtError):
            async with await client.acquire(name, ttl=TTL, wait=60) as lease:
                lease.fence()
                print(flush=True)
                await client.revoke(name)
                await asyncio.sleep(LONG)
        if releases:
            await lease.release()


def leaves_a_block_in_doubt(name: str) -> None:
    asyncio.run(_doubted_block(name, releases=False))


def releases_after_doubt(name: str) -> None:
    asyncio.run(_doubted_block(name, releases=True))


async def _block_that_notices(name: str, is_renewed_late: bool, in_outer: bool) -> None:
    async with AsyncClient(patient()) as client:
        outer = await client.acquire(f"{name}/outer", ttl=LONG)
        lease = await client.acquire(name, ttl=TTL, wait=60, auto_renew=in_outer)
        lease.fence()
        print(flush=True)
        with contextlib.suppress(errors.InDoubtError):
            async with outer, lease:
                if in_outer:
                    with Client(patient()) as operator:
                        operator.revoke(f"{name}/outer")
                    outer._native.renew(0)
                eventually(lambda: (outer if in_outer else lease).standing is not Standing.HELD)
                if is_renewed_late:
                    lease._native.renew(0).wait(60)  # The loop must not run.


def notices_the_doubt_itself(name: str) -> None:
    asyncio.run(_block_that_notices(name, is_renewed_late=False, in_outer=False))


def leaves_after_a_late_renewal(name: str) -> None:
    asyncio.run(_block_that_notices(name, is_renewed_late=True, in_outer=False))


def notices_an_outer_doubt(name: str) -> None:
    asyncio.run(_block_that_notices(name, is_renewed_late=False, in_outer=True))


def ends_its_blocks(name: str) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:  # noqa: SIM117
            async with await client.acquire(name, ttl=TTL, wait=60) as lease:
                lease.fence()

    asyncio.run(story())
    with _fenced(name):
        pass


def renews(name: str) -> None:
    _fenced(name, auto_renew=False).renew(LONG)


def transfers(name: str) -> None:
    _fenced(name).transfer()


def detaches_after_closing(name: str) -> None:
    with Client(patient()) as client:
        lease = _fenced(name, client)
    lease.detach()


def forks(name: str) -> None:
    """The child's own timer has the id of its parent's, and must not be lowered in its place."""
    with _fenced(name) as lease:
        lease.renew(LONG)
        if (child := os.fork()) == 0:
            _fenced(f"{name}/child", auto_renew=False)
            with pytest.raises(RuntimeError, match="fork"):
                lease.release()
            time.sleep(30)
            os._exit(0)
        assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGKILL
    sys.exit()


def has_no_timer_left(name: str) -> None:
    resource.setrlimit(resource.RLIMIT_SIGPENDING, (0, 0))
    with pytest.raises(errors.FullError, match="ulimit -i"):
        _fenced(name)


def is_process_1(name: str) -> None:
    def ask() -> int:
        with pytest.raises(errors.InvalidError, match="process 1"):
            _fenced(name)
        return 0

    sys.exit(as_process_1(ask))


KILLED: list[Program] = [
    holds_the_interpreters_lock,
    is_stopped,
    closes_its_client,
    drops_its_lease,
    leaves_a_block_in_doubt,
    notices_the_doubt_itself,
    leaves_after_a_late_renewal,
    notices_an_outer_doubt,
]
SPARED: list[Program] = [
    is_renewed_while_it_holds_the_interpreters_lock,
    releases_after_doubt,
    ends_its_blocks,
    renews,
    transfers,
    detaches_after_closing,
    forks,
    has_no_timer_left,
    is_process_1,
]
Exits = dict[Program, Future[int | None]]


def _exit_code(program: Program) -> int | None:
    """For a program that must be killed, it is read as soon as a rival has the lease."""
    name = f"python/fence/{program.__name__}"
    command = [sys.executable, __file__, program.__name__, name]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as child, Client(patient()) as rival:
        try:
            if program in SPARED:
                return child.wait(120)
            assert child.stdout and child.stdout.readline()
            rival.acquire(name, ttl=LONG, wait=120)
            # A busy machine may be slow to reap the process. The first fatal signal sets its code.
            child.terminate()
            child.send_signal(signal.SIGCONT)
            return child.wait(120)
        finally:
            child.kill()


@pytest.fixture(scope="module")
def exits() -> Exits:
    """The programs mostly sleep, so they run together.

    All end before the first test, since pytest changes the environment that `exec` reads.
    """
    with ThreadPoolExecutor(7) as pool:
        return {program: pool.submit(_exit_code, program) for program in KILLED + SPARED}


@pytest.mark.parametrize("program", KILLED)
def test_a_program_is_killed_before_its_lease_passes_on(program: Program, exits: Exits) -> None:
    assert exits[program].result() == -signal.SIGKILL


@pytest.mark.parametrize("program", SPARED)
def test_a_program_outlives_its_lease(program: Program, exits: Exits) -> None:
    if exits[program].result() == FORBIDDEN:
        pytest.skip("this system forbids PID namespaces")
    assert exits[program].result() == 0


def test_a_lease_that_is_not_held_gets_no_fence() -> None:
    with Client(patient()) as client:
        (lease := client.acquire("python/fence/released", ttl=LONG)).release()
        with pytest.raises(errors.InDoubtError):
            lease.fence()


if __name__ == "__main__":
    kept = globals()[sys.argv[1]](sys.argv[2])
    time.sleep(LONG if globals()[sys.argv[1]] in KILLED else TTL)
