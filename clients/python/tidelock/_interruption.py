"""Cancels a job that a pool's thread has begun, by an exception in that thread.

A thread of its own does that, since the event loop may be stalled.
See journal/bugs/a-pool-worked-beside-the-next-holder.md.
"""

import asyncio
import sys
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from typing import Any

from ._locking import cancel_after, cancel_after_locking, outermost_locking
from ._native import now, raise_in_thread

_LONGEST_NAP = 0.05
_NAP_FOR_A_LOCK = 0.001


class _Job(threading.local):
    cancel_again: Callable[[], None] | None = None  # It is set only while the job runs.


this_job = _Job()


class Interruption(asyncio.CancelledError):
    """The job's lease is about to pass on."""

    def __del__(self) -> None:
        """A cancellation that the job did not catch is not used up. A finalizer drops it so."""
        if cancel_again := this_job.cancel_again:
            reached = self.__traceback__ and self.__traceback__.tb_frame
            if all(frame is not reached for frame, _ in traceback.walk_stack(sys._getframe())):
                cancel_again()


def _take_pending_exception() -> None:
    """The interpreter looks for one whenever a function begins."""


class Interrupter(threading.Thread):
    def __init__(self) -> None:
        super().__init__(name="tidelock-jobs", daemon=True)
        self._due_of: dict[int, Callable[[], float]] = {}  # By thread, until it is interrupted.
        # A finalizer can call `_watch` in a thread that has the lock.
        self._lock, self._has_jobs = threading.RLock(), threading.Event()

    def call(self, due: Callable[[], float], func: Callable[..., Any], *args: Any) -> Any:
        """Raises Interruption in `func`, once, if it is still running at `due()`."""
        thread = threading.get_ident()

        def cancel_again() -> None:
            if due() <= now():
                self._watch(thread, due)
                cancel_after_locking(partial(self._cancel_itself, thread, due))

        try:
            this_job.cancel_again = cancel_again
            self._watch(thread, due)
            return func(*args)
        finally:
            this_job.cancel_again = None
            with self._lock:
                self._due_of.pop(thread, None)
            _take_pending_exception()

    def _watch(self, thread: int, due: Callable[[], float]) -> None:
        with self._lock:
            self._has_jobs.set()
            self._due_of[thread] = due

    def _claim(self, thread: int, due: Callable[[], float]) -> bool:
        """Only one of the two threads gets it. The job's may be holding `_lock`."""
        return self._due_of.get(thread) is due and self._due_of.pop(thread, None) is due

    def _cancel_itself(self, thread: int, due: Callable[[], float]) -> None:
        if self._claim(thread, due):
            raise Interruption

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
        with self._lock:
            frame = sys._current_frames().get(thread)
            if locking := outermost_locking(frame):
                cancel_after(locking, thread, partial(self._cancel_itself, thread, due))
                return _NAP_FOR_A_LOCK  # It may go on to a loop that makes no call.
            if self._claim(thread, due) and not raise_in_thread(thread, Interruption, frame):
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
