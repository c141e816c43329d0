"""Cancels a job that a pool's thread has begun, by an exception in that thread.

A thread of its own does that, since the event loop may be stalled.
See journal/bugs/a-pool-worked-beside-the-next-holder.md.
"""

import asyncio
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from ._locking import cancel_after, outermost_locking
from ._native import now, raise_in_thread

_LONGEST_NAP = 0.05
_NAP_FOR_A_LOCK = 0.001


class Interruption(asyncio.CancelledError):
    """The job's lease is about to pass on."""


def _take_pending_exception() -> None:
    """The interpreter looks for one whenever a function begins."""


class Interrupter(threading.Thread):
    def __init__(self) -> None:
        super().__init__(name="tidelock-jobs", daemon=True)
        self._due_of: dict[int, Callable[[], float]] = {}  # By thread, until it is interrupted.
        self._lock, self._has_jobs = threading.Lock(), threading.Event()

    def call(self, due: Callable[[], float], func: Callable[..., Any], *args: Any) -> Any:
        """Raises Interruption in `func`, once, if it is still running at `due()`."""
        thread = threading.get_ident()
        try:
            with self._lock:
                self._has_jobs.set()
                self._due_of[thread] = due
            return func(*args)
        finally:
            with self._lock:
                self._due_of.pop(thread, None)
            _take_pending_exception()

    def run(self) -> None:
        while self._has_jobs.wait():
            with self._lock:
                jobs = list(self._due_of.items())
                if not jobs:
                    self._has_jobs.clear()
            nap = min((self._review(*job) for job in jobs), default=0)
            del jobs  # They keep their leases alive.
            time.sleep(nap)

    def _review(self, thread: int, due: Callable[[], float]) -> float:
        """Returns when to look again."""
        if (left := due() - now()) > 0:
            return min(left, _LONGEST_NAP)

        def claim() -> bool:
            """Only one of the two threads gets it. The job's may be holding `_lock`."""
            return self._due_of.get(thread) is due and self._due_of.pop(thread, None) is due

        def cancel_itself() -> None:
            if claim():
                raise Interruption

        with self._lock:
            frame = sys._current_frames().get(thread)
            if locking := outermost_locking(frame):
                cancel_after(locking, thread, cancel_itself)
                return _NAP_FOR_A_LOCK  # It may go on to a loop that makes no call.
            if claim() and not raise_in_thread(thread, Interruption, frame):
                self._due_of[thread] = due
                return 0
        return _LONGEST_NAP


_started: Interrupter | None = None


def interrupter() -> Interrupter:
    """A forked child gets its own. Two threads that race here may start one each, which is safe."""
    global _started
    if not (found := _started) or not found.is_alive():
        (found := Interrupter()).start()
        _started = found
    return found
