"""A job that a pool has begun is stopped before the next holder begins, and only then."""

import asyncio
import contextlib
import ctypes
import logging
import math
import multiprocessing
import os
import queue
import select
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path
from typing import Any

import pytest
from support import eventually, patient

from tidelock import AsyncClient, Client, errors, now
from tidelock._interruption import Interruption, interrupter

LONG = 600
TTL = 4


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    return f"python/{request.node.name}"


class OwnThreads(ThreadPoolExecutor):
    pass


@contextlib.contextmanager
def pool_of(kind: str, folder: Path) -> Iterator[Executor]:
    threads = {"threads": ThreadPoolExecutor, "subclass": OwnThreads}.get(kind)
    with threads(1) if threads else ProcessPoolExecutor(1, multiprocessing.get_context(kind)) as it:
        it.submit(eventually, folder.exists).result()
        try:
            yield it
        finally:
            (folder / "passed-on").touch()


def work(folder: Path) -> str:
    """It goes on until the name has passed on, and then does harm."""
    (folder / "began").touch()
    eventually((folder / "passed-on").exists)
    (folder / "harm").touch()
    return "done"


def stubborn_work(folder: Path) -> None:
    with contextlib.suppress(BaseException):
        work(folder)
    work(folder)


def release(folder: Path) -> None:
    """Its name is that of a lock's method."""
    (folder / "began").touch()
    passed_on = str(folder / "passed-on")
    while not os.access(passed_on, os.F_OK):
        time.sleep(0.005)
    (folder / "harm").touch()


def work_that_outlives_its_pool(folder: Path) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    stubborn_work(folder)


def work_in_c(folder: Path) -> None:
    """One call into C, which holds the interpreter's lock, waits for the FIFO's writer."""
    libc = ctypes.PyDLL(None)
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    (folder / "began").touch()
    libc.open(bytes(folder / "fifo"), os.O_RDONLY)


def pass_on(name: str, folder: Path, pool: Executor) -> None:
    """Returns once a rival has the name, and the pool's job has ended."""
    with Client(patient()) as rival, rival.acquire(name, ttl=LONG, wait=60):
        (folder / "passed-on").touch()
        with contextlib.suppress(BrokenProcessPool):
            pool.submit(int).result(60)


async def revoke_under(
    name: str,
    folder: Path,
    pool: Executor,
    func: Callable[..., Any],
    stalls: bool = False,
    shields: bool = False,
) -> asyncio.Future[Any]:
    async with AsyncClient(patient()) as client:
        with pytest.raises(errors.InDoubtError), Client(patient()) as operator:
            async with await client.acquire(name, ttl=TTL, wait=60):
                job = asyncio.get_running_loop().run_in_executor(pool, func, folder)
                awaited = asyncio.shield(job) if shields else job
                await asyncio.sleep(0)
                eventually((folder / "began").exists)
                operator.revoke(name)
                if stalls:
                    pass_on(name, folder, pool)
                await awaited
        await asyncio.to_thread(pass_on, name, folder, pool)
        await asyncio.wait([job])
        return job


@pytest.mark.parametrize(
    ("kind", "stalls"),
    [("threads", False), ("threads", True), ("subclass", True), ("fork", False), ("spawn", True)],
)
def test_a_job_is_cancelled_before_the_next_holder_begins(
    name: str, tmp_path: Path, kind: str, stalls: bool
) -> None:
    with pool_of(kind, tmp_path) as pool:
        assert asyncio.run(revoke_under(name, tmp_path, pool, work, stalls)).cancelled()
        assert pool.submit(int).result() == 0
    assert not (tmp_path / "harm").exists()


def test_a_job_is_cancelled_whatever_its_function_is_called(name: str, tmp_path: Path) -> None:
    with pool_of("threads", tmp_path) as pool:
        assert asyncio.run(revoke_under(name, tmp_path, pool, release)).cancelled()
    assert not (tmp_path / "harm").exists()


def test_a_broken_pool_does_not_show_that_its_job_has_ended(name: str, tmp_path: Path) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            with pytest.raises(BrokenProcessPool):
                async with await client.acquire(name, ttl=TTL, wait=60):
                    job = asyncio.get_running_loop().run_in_executor(
                        pool, work_that_outlives_its_pool, tmp_path
                    )
                    eventually((tmp_path / "began").exists)
                    pool.submit(os._exit, 1)
                    await job
            await asyncio.to_thread(pass_on, name, tmp_path, pool)
            await asyncio.to_thread(pool.shutdown)

    with ProcessPoolExecutor(2, multiprocessing.get_context("fork")) as pool:
        pool.submit(int).result()
        asyncio.run(story())
    assert not (tmp_path / "harm").exists()


FENCED = """
import asyncio, concurrent.futures, contextlib, os, sys, threading, tidelock
from support import patient
from test_begun_jobs import TTL

async def main(name, leaves_a_job):
    loop, ended = asyncio.get_running_loop(), threading.Event()
    async with tidelock.AsyncClient(patient()) as client:
        with concurrent.futures.ProcessPoolExecutor(1) as pool:
            pool.submit(int).result()
            async with await client.acquire(name, ttl=TTL, wait=60) as lease:
                lease.fence()
                with contextlib.suppress(concurrent.futures.BrokenExecutor):
                    await loop.run_in_executor(pool, os._exit, 1)
                if leaves_a_job:
                    loop.run_in_executor(None, ended.wait)
        ended.set()
        async with tidelock.AsyncClient(patient()) as rival:
            await (await rival.acquire(name, ttl=60, wait=60)).release()

asyncio.run(main(sys.argv[1], sys.argv[2] == "True"))
"""


@pytest.mark.parametrize("leaves_a_job", [False, True])
def test_a_broken_pool_does_not_keep_a_fence_up(name: str, leaves_a_job: bool) -> None:
    command = [sys.executable, "-c", FENCED, name, str(leaves_a_job)]
    subprocess.run(command, cwd=Path(__file__).parent, check=True, timeout=120)


@pytest.mark.parametrize("kind", ["threads", "spawn"])
def test_a_shielded_job_goes_on(name: str, tmp_path: Path, kind: str) -> None:
    with pool_of(kind, tmp_path) as pool:
        job = asyncio.run(revoke_under(name, tmp_path, pool, work, shields=True))
    assert job.result() == "done"


@pytest.mark.parametrize("func", [stubborn_work, work_in_c])
def test_a_worker_that_no_cancellation_stops_is_killed(
    name: str, tmp_path: Path, func: Callable[[Path], None]
) -> None:
    os.mkfifo(tmp_path / "fifo")
    with pool_of("spawn", tmp_path) as pool:
        try:
            asyncio.run(revoke_under(name, tmp_path, pool, func))
        finally:
            os.close(os.open(tmp_path / "fifo", os.O_RDWR))
        with pytest.raises(BrokenProcessPool):
            pool.submit(int).result()
    assert not (tmp_path / "harm").exists()


@pytest.mark.xfail(reason="a known issue: nothing but a fence stops such a thread")
def test_a_thread_that_swallows_its_cancellation_is_stopped(name: str, tmp_path: Path) -> None:
    with pool_of("threads", tmp_path) as pool:
        asyncio.run(revoke_under(name, tmp_path, pool, stubborn_work))
    assert not (tmp_path / "harm").exists()


@pytest.mark.parametrize("kind", ["threads", "spawn"])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_block_that_ends_without_doubt_frees_only_the_jobs_that_are_still_wanted(
    name: str, tmp_path: Path, kind: str, is_cancelled: bool
) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client:
            async with await client.acquire(name, ttl=TTL, wait=60):
                job = asyncio.get_running_loop().run_in_executor(pool, work, tmp_path)
                eventually((tmp_path / "began").exists)
                if is_cancelled:  # As by a timeout.
                    job.cancel()
            await asyncio.to_thread(pass_on, name, tmp_path, pool)

    with pool_of(kind, tmp_path) as pool:
        asyncio.run(story())
    assert (tmp_path / "harm").exists() != is_cancelled


def hold_the_interpreter(seconds: int) -> int:
    return int(ctypes.PyDLL(None).sleep(seconds))


def test_a_job_may_outlast_any_one_renewal(name: str, tmp_path: Path) -> None:
    async def story() -> None:
        async with AsyncClient(patient()) as client, await client.acquire(name, ttl=TTL, wait=60):
            job = asyncio.get_running_loop().run_in_executor(pool, hold_the_interpreter, TTL + 1)
            await asyncio.to_thread(time.sleep, TTL + 1)
            assert await job == 0

    with pool_of("spawn", tmp_path) as pool:
        asyncio.run(story())


PARENT = """
import asyncio, concurrent.futures, os, pathlib, sys, tidelock
from support import patient
from test_begun_jobs import TTL, stubborn_work

async def main(name, folder):
    pool = concurrent.futures.ProcessPoolExecutor(1)
    print(pool.submit(os.getpid).result(), flush=True)
    async with await tidelock.AsyncClient(patient()).acquire(name, ttl=TTL, wait=60):
        await asyncio.get_running_loop().run_in_executor(pool, stubborn_work, folder)

asyncio.run(main(sys.argv[1], pathlib.Path(sys.argv[2])))
"""


@pytest.mark.parametrize("fate", ["killed", "stopped-with-its-worker"])
def test_a_worker_is_dead_before_its_parents_lease_passes_on(
    name: str, tmp_path: Path, fate: str
) -> None:
    command = [sys.executable, "-c", PARENT, name, str(tmp_path)]
    with subprocess.Popen(
        command, cwd=Path(__file__).parent, stdout=subprocess.PIPE, start_new_session=True
    ) as parent:
        try:
            assert parent.stdout
            worker = os.pidfd_open(int(parent.stdout.readline()))
            eventually((tmp_path / "began").exists)
            parent.kill() if fate == "killed" else os.killpg(parent.pid, signal.SIGSTOP)
            with Client(patient()) as rival, rival.acquire(name, ttl=LONG, wait=60):
                (tmp_path / "passed-on").touch()
                os.killpg(parent.pid, signal.SIGCONT)
                assert select.select([worker], [], [], 30)[0]
            os.close(worker)
        finally:
            os.killpg(parent.pid, signal.SIGKILL)
    assert not (tmp_path / "harm").exists()


def test_a_cancelled_thread_leaves_no_lock_of_logging_taken() -> None:
    def log_for_ever() -> None:
        while True:
            handler.handle(logging.makeLogRecord({}))

    def contend() -> None:
        while not done.is_set():
            handler.handle(logging.makeLogRecord({}))

    done = threading.Event()
    with open(os.devnull, "w") as sink, ThreadPoolExecutor(1) as pool:
        handler = logging.StreamHandler(sink)
        (other := threading.Thread(target=contend, daemon=True)).start()
        for _ in range(20):
            with pytest.raises(Interruption):
                pool.submit(interrupter().call, now, log_for_ever).result(60)
        done.set()
        other.join(30)
        assert not other.is_alive()


def sleep_for_ever() -> None:
    while True:
        time.sleep(0.005)


def fall_due_at(lock: Any, work: Callable[[], None]) -> Future[None]:
    """A job's time comes while it waits for the lock. Returns when that job has ended."""

    def job() -> None:
        with lock:
            work()

    due = math.inf
    with ThreadPoolExecutor(1) as pool, ThreadPoolExecutor(1) as witness, lock:
        thread = pool.submit(threading.get_ident).result()
        ended = pool.submit(interrupter().call, lambda: due, job)
        waits = type(lock).__enter__.__code__
        eventually(lambda: sys._current_frames()[thread].f_code is waits)
        due = -math.inf
        with pytest.raises(Interruption):  # Jobs are reviewed in the order in which they began.
            witness.submit(interrupter().call, now, sleep_for_ever).result(60)
    return ended


def test_a_cancelled_thread_leaves_no_lock_of_multiprocessing_taken() -> None:
    lock = multiprocessing.Lock()
    with pytest.raises(Interruption):
        fall_due_at(lock, sleep_for_ever).result()
    assert lock.acquire(block=False)


@contextlib.contextmanager
def no_forced_switches() -> Iterator[None]:
    """A job keeps the interpreter's lock until it waits, however busy the machine is."""
    interval = sys.getswitchinterval()
    sys.setswitchinterval(60)
    try:
        yield
    finally:
        sys.setswitchinterval(interval)


@pytest.mark.parametrize("is_default", [True, False])
def test_a_thread_that_waited_at_a_condition_takes_no_further_step(is_default: bool) -> None:
    steps: list[None] = []
    condition = threading.Condition(None if is_default else threading.Lock())
    with no_forced_switches(), pytest.raises(Interruption):
        fall_due_at(condition, lambda: steps.append(None)).result()
    assert not steps
    assert condition.acquire(blocking=False)


@pytest.mark.parametrize("makes_calls", [False, True])
def test_a_thread_that_is_seen_only_at_a_lock_is_cancelled(makes_calls: bool) -> None:
    lock, steps, due = multiprocessing.Lock(), 0, math.inf

    def job() -> None:
        nonlocal steps
        while steps < 1000:
            with lock:
                steps += abs(1) if makes_calls else 1

    with no_forced_switches(), ThreadPoolExecutor(1) as pool, ThreadPoolExecutor(1) as witness:
        with lock:
            thread = pool.submit(threading.get_ident).result()
            ended = pool.submit(interrupter().call, lambda: due, job)
            eventually(lambda: sys._current_frames()[thread].f_code.co_name == "__enter__")
            due = -math.inf
            assert witness.submit(interrupter().call, now, sleep_for_ever).exception(60)
        assert isinstance(ended.exception(60), Interruption)
    assert steps == (0 if makes_calls else 1)
    assert lock.acquire(block=False)


@pytest.mark.xfail(reason="a known issue: an exception that is pending cannot wait for a release")
def test_a_cancellation_just_before_a_release_leaves_no_lock_taken() -> None:
    lock, due = multiprocessing.Lock(), math.inf
    gate: queue.SimpleQueue[None] = queue.SimpleQueue()

    def job() -> None:
        nonlocal due
        with lock:
            due = -math.inf
            [] = iter(gate.get, None)  # The interpreter looks for no exception after this wait.

    with no_forced_switches(), ThreadPoolExecutor(2) as pool:
        ended = pool.submit(interrupter().call, lambda: due, job)
        eventually(lambda: due < 0)
        pool.submit(interrupter().call, now, sleep_for_ever).exception(60)
        gate.put(None)
        ended.exception(60)
    assert lock.acquire(block=False)


FINALIZERS = """
import math, signal, sys, threading, weakref
from concurrent.futures import ThreadPoolExecutor
from tidelock._interruption import Interruption, interrupter, now
from tidelock._process_call import _CANCEL, _run_in_worker_process
from time import sleep

class Batch:
    def __del__(self):
        finalized.append(True)

class Cancelling:
    def __del__(self):
        signal.raise_signal(_CANCEL)

def job(kind):
    batches = [Batch(), Batch(), kind()]
    callback = weakref.ref(batches[0], lambda _: None)
    try:
        with lock:
            batches = None
            steps.append("work")
    except Interruption:
        steps.append("caught")
    sleep(0.2)  # Time for a second cancellation, which should not come.
    steps.append("cleaned up")

def spin():
    while True:
        sleep(0.005)

lock, steps, finalized, due = threading.Condition(), [], [], math.inf
sys.setswitchinterval(60)
if sys.argv[1] == "worker":
    _run_in_worker_process([], job, Cancelling)
else:
    with ThreadPoolExecutor(1) as pool, ThreadPoolExecutor(1) as witness, lock:
        thread = pool.submit(threading.get_ident).result()
        pool.submit(interrupter().call, lambda: due, job, Batch)
        while sys._current_frames()[thread].f_code.co_name != "__enter__":
            sleep(0.005)
        due = -math.inf
        witness.submit(interrupter().call, now, spin).exception()
assert steps == ["caught", "cleaned up"], steps
assert lock.acquire(False)
print(len(finalized))
"""


@pytest.mark.xfail(
    reason="a known issue: it is raised again in each finalizer that follows",
    raises=AssertionError,
)
def test_a_cancellation_ends_at_most_one_finalizer() -> None:
    finalized = subprocess.check_output([sys.executable, "-c", FINALIZERS, "thread"], timeout=120)
    assert int(finalized) >= 2


@pytest.mark.parametrize("kind", ["thread", "worker"])
def test_a_cancellation_that_a_finalizer_drops_reaches_the_job_once(kind: str) -> None:
    """It runs apart, since pytest keeps the exceptions that finalizers drop."""
    subprocess.run([sys.executable, "-c", FINALIZERS, kind], check=True, timeout=120)


@pytest.mark.xfail(reason="a known issue: these take their lock outside the code that is spared")
def test_a_thread_that_waited_for_a_shared_value_leaves_its_lock_free() -> None:
    value, due = multiprocessing.Value("i"), math.inf
    with no_forced_switches(), ThreadPoolExecutor(1) as pool, ThreadPoolExecutor(1) as witness:
        with value.get_lock():
            thread = pool.submit(threading.get_ident).result()
            ended = pool.submit(interrupter().call, lambda: due, lambda: value.value)
            eventually(lambda: sys._current_frames()[thread].f_code.co_name == "getvalue")
            due = -math.inf
            witness.submit(interrupter().call, now, sleep_for_ever).exception(60)
        ended.exception(60)
    assert value.get_lock().acquire(block=False)


WORKER = """
import multiprocessing, signal, sys
from tidelock._interruption import Interruption
from tidelock._process_call import _CANCEL, _run_in_worker_process

def count():
    signal.signal(signal.SIGALRM, signal.getsignal(_CANCEL))
    signal.setitimer(signal.ITIMER_REAL, 0.001)
    while True:
        with lock:
            pass

value = int(sys.argv[1] == "free")
lock = multiprocessing.Semaphore(value)
for _ in range(200):
    try:
        _run_in_worker_process([], count)
    except Interruption:
        assert lock.get_value() == value
"""


@pytest.mark.parametrize("lock", ["free", "taken"])
def test_a_cancelled_worker_neither_keeps_a_lock_nor_waits_for_it(lock: str) -> None:
    subprocess.run([sys.executable, "-c", WORKER, lock], check=True, timeout=120)
