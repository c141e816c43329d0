"""Programs that must end, on a real cluster. Each runs in a process of its own."""

import faulthandler
import gc
import itertools
import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import Any

import pytest
from support import eventually, patient

from tidelock import Client, errors

LONG = 600
MAX_IN_FLIGHT = 256
_kept: list[object] = []


def _jobs(client: Client, name: str) -> Iterator[None]:
    with client.acquire(name, ttl=LONG):
        yield


def _client_whose_thread_runs(action: Callable[[], object]) -> tuple[Client, Callable[[], None]]:
    """That thread only logs warnings. The function causes one, and waits until `action` has run."""
    config, ran = patient(), threading.Event()
    _kept.append(folder := tempfile.TemporaryDirectory())
    config.key_file = key = Path(shutil.copy(config.key_file, folder.name))

    def on_warning(_: object) -> bool:
        assert threading.current_thread().name == "tidelock"
        action()
        ran.set()
        return False

    def cause() -> None:
        key.write_text("nonsense")
        ran.wait()

    logging.getLogger("tidelock").addFilter(on_warning)
    return Client(config), cause


def _signal_at_line(number: int, call: Callable[[], object]) -> bool:
    """Raises SIGTERM before that line of the call. False if the call has fewer lines."""
    lines = itertools.count()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if event == "line" and next(lines) == number:
            signal.raise_signal(signal.SIGTERM)
        return trace

    sys.settrace(trace)
    try:
        with suppress(errors.NotExecutedError):
            call()
    finally:
        sys.settrace(None)
    return next(lines) > number


def a_signal_handler_releases_at_any_line_of_a_call() -> None:
    client = Client(patient())
    for line in itertools.count():
        lease = client.acquire(f"python/hangs/signal/{line}", ttl=LONG)
        signal.signal(signal.SIGTERM, lambda *_, lease=lease: lease.release())
        if not _signal_at_line(line, lambda: client.get("a")):
            break
        assert not client.validate(f"python/hangs/signal/{line}", lease.token)
    assert line > 10


def a_signal_handler_closes_at_any_line_of_a_call() -> None:
    def attempt(line: int) -> bool:
        with Client(patient()) as client:
            signal.signal(signal.SIGTERM, lambda *_: client.close())
            return _signal_at_line(line, lambda: client.get("a"))

    assert next(line for line in itertools.count() if not attempt(line)) > 10


def a_keyboard_interrupt_comes_at_any_line_of_a_call() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    def attempt(line: int) -> bool:
        with Client(patient()) as client:
            with suppress(KeyboardInterrupt):
                return _signal_at_line(line, lambda: client.revoke("python/hangs/nothing"))
            return client.revoke("python/hangs/nothing").holders == 0

    assert next(line for line in itertools.count() if not attempt(line)) > 10


def a_finalizer_closes_the_client_at_any_line_of_a_helper_threads_nap() -> None:
    """The garbage collector runs on whichever thread allocates."""

    def attempt(line: int) -> None:
        lines, made, closed = itertools.count(), threading.Event(), threading.Event()

        def trace(frame: FrameType, event: str, _: object) -> Any:
            if event == "line" and frame.f_code.co_name in waiting and next(lines) == line:
                made.wait()
                client.close()
                closed.set()
            return trace

        threading.settrace(trace)
        client = Client(patient())
        made.set()
        closed.wait()

    waiting = ("wait_in_own_thread",)
    for line in range(2):  # The second is the nap.
        attempt(line)


def the_collector_leaves_a_block_on_the_clients_thread() -> None:
    gc.disable()
    client, collect = _client_whose_thread_runs(gc.collect)
    cycle: list[Any] = [_jobs(client, "python/hangs/collector")]
    next(cycle[0])
    cycle.append(cycle)
    del cycle
    collect()
    eventually(lambda: client.get("python/hangs/collector").holder_count == 0)


def the_collector_closes_the_client_on_its_own_thread() -> None:
    class Owner:
        def __init__(self) -> None:
            self.cycle = self

        def __del__(self) -> None:
            client.close()

    gc.disable()
    client, collect = _client_whose_thread_runs(gc.collect)
    Owner()
    collect()
    with pytest.raises(errors.NotExecutedError, match="closed"):
        client.get("a")


def a_block_is_still_open_at_exit() -> None:
    _kept.append(jobs := _jobs(Client(patient()), "python/hangs/exit"))
    next(jobs)


def threads_are_still_calling_at_exit() -> None:
    def call() -> None:
        with suppress(errors.NotExecutedError):
            while True:
                client.get("a")

    client = Client(patient())
    for _ in range(8):
        threading.Thread(target=call, daemon=True).start()
    client.get("a")


def a_watch_is_between_its_reads_at_close() -> None:
    def follow() -> None:
        with suppress(errors.NotExecutedError):
            watch.next()

    with Client(patient()) as client:
        watch = client.watch("python/hangs/nothing", interval=LONG)
        watch.next(wait=0)
        threading.Thread(target=follow).start()
        time.sleep(0.2)


def another_thread_takes_its_signal() -> None:
    def take_signal() -> None:
        time.sleep(0.3)
        signal.pthread_kill(threading.get_ident(), signal.SIGTERM)

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with Client(patient()) as client, pytest.raises(KeyboardInterrupt):
        lease = client.acquire("python/hangs/other-thread", ttl=LONG)
        threading.Thread(target=take_signal).start()
        lease.wait_for_doubt()


def it_waits_for_a_signal_that_the_clients_thread_could_take() -> None:
    with Client(patient()):
        assert signal.SIGTERM not in signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)
        signal.sigwait([signal.SIGTERM])


def a_lease_is_passed_for_a_handle() -> None:
    with Client(patient()) as client:
        lease: Any = client.acquire("python/hangs/mistake", ttl=LONG)
        with pytest.raises(errors.InvalidError, match="wrong type"):
            client.release(lease)
        for _ in range(MAX_IN_FLIGHT):
            lease.renew()


@pytest.mark.parametrize(
    "program",
    [
        a_signal_handler_releases_at_any_line_of_a_call,
        a_signal_handler_closes_at_any_line_of_a_call,
        a_keyboard_interrupt_comes_at_any_line_of_a_call,
        a_finalizer_closes_the_client_at_any_line_of_a_helper_threads_nap,
        the_collector_leaves_a_block_on_the_clients_thread,
        the_collector_closes_the_client_on_its_own_thread,
        a_block_is_still_open_at_exit,
        threads_are_still_calling_at_exit,
        a_watch_is_between_its_reads_at_close,
        another_thread_takes_its_signal,
        it_waits_for_a_signal_that_the_clients_thread_could_take,
        a_lease_is_passed_for_a_handle,
    ],
)
def test_a_program_ends_though(program: Callable[[], None]) -> None:
    subprocess.run([sys.executable, __file__, program.__name__], check=True, timeout=120)


if __name__ == "__main__":
    faulthandler.dump_traceback_later(110)
    globals()[sys.argv[1]]()
