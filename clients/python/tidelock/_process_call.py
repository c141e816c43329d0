"""A call in a pool whose worker runs it only while its leases are known to be good.

The worker needs no word from the event loop, which may be stalled, paused or dead by then.
See journal/bugs/a-pool-worked-beside-the-next-holder.md.
"""

import math
import signal
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from types import FrameType
from typing import Any, NamedTuple

from ._interruption import Interruption, interrupter, this_job
from ._locking import cancel_after_locking, is_locking, waits_for_a_process
from ._native import call_guarded, now
from ._shared_time import Address

_CANCEL = signal.SIGRTMAX - 5
_LONG_AGO = -1e9  # The native module takes no infinity.


class Term(NamedTuple):
    """What one block allows.

    The call may begin until `margin` before `safe_until`, or else until `grace`. It is cancelled
    `notice` before the later of the two times, and at that time its worker is killed.
    """

    safe_until: Address
    permit: Address  # At infinity the term is void. Once it is closed, the call may not begin.
    margin: float
    grace: float
    notice: float

    def last_start(self) -> float:
        permit = self.permit.read()
        return -math.inf if permit is None else self._before_end(self.margin)

    def cancel_at(self) -> float:
        return self._before_end(0) - self.notice

    def _before_end(self, margin: float) -> float:
        """A block gives the permit before it lets its lease go, so the permit is read last."""
        until, permit = self.safe_until.read(), self.permit.read()
        end = -math.inf if until is None else max(until - margin, self.grace)
        return end if permit is None else max(end, permit)

    def for_the_guard(self) -> tuple[Address, Address, int, int]:
        grace = int(max(self.grace, _LONG_AGO) * 1e9)
        return self.safe_until, self.permit, grace, int(self.notice * 1e9)


class _DeclinedError(Exception):
    pass


class _InterruptedError(Exception):
    pass


def _run_in_worker_process(terms: list[Term], func: Callable[..., Any], *args: Any) -> Any:
    """A signal, unlike an exception from another thread, also ends a sleep or a read."""
    is_running = is_cancelled = False

    def cancel() -> None:
        if is_running:
            raise Interruption

    def on_signal(_: int, frame: FrameType | None) -> None:
        nonlocal is_cancelled
        is_cancelled = True
        if is_running and frame and is_locking(frame) and not waits_for_a_process(frame):
            cancel_after_locking(cancel)
        else:
            cancel()

    def cancel_again() -> None:
        if is_cancelled:
            cancel_after_locking(cancel)

    def run() -> Any:
        nonlocal is_running
        try:
            this_job.cancel_again = cancel_again
            is_running = True
            if is_cancelled:
                raise Interruption
            return func(*args)
        finally:
            is_running, this_job.cancel_again = False, None

    signal.signal(_CANCEL, on_signal)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [_CANCEL])
    return call_guarded(run, [term.for_the_guard() for term in terms], _CANCEL)


def _run_if_allowed(terms: list[Term], func: Callable[..., Any], *args: Any) -> Any:
    if not terms:
        return func(*args)

    def cancel_at() -> float:
        return min(term.cancel_at() for term in terms)

    try:
        last_start, due = min(term.last_start() for term in terms), cancel_at()
    except OSError as error:
        raise RuntimeError(
            "the job was not begun: its worker cannot read the lease's `safe_until` from the "
            "program's System V shared memory"
        ) from error
    if now() >= min(last_start, due):
        raise _DeclinedError
    is_main = threading.current_thread() is threading.main_thread()
    try:
        if is_main and not terms[0].permit.is_of_this_process():
            return _run_in_worker_process(terms, func, *args)
        return interrupter().call(cancel_at, func, *args)
    except Interruption:
        raise _InterruptedError from None


def was_declined(ended: Future[Any]) -> bool:
    return not ended.cancelled() and isinstance(ended.exception(), _DeclinedError)


def was_interrupted(ended: Future[Any]) -> bool:
    return not ended.cancelled() and isinstance(ended.exception(), _InterruptedError)


class ProcessCall:
    def __init__(self, pool: Executor, func: Callable[..., Any], *args: Any) -> None:
        self._pool, self._call = pool, (func, *args)

    def submit(self, terms: list[Term]) -> Future[Any]:
        return self._pool.submit(_run_if_allowed, terms, *self._call)
