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

from ._native import now, raise_in_thread

_LONGEST_NAP = 0.05
_NAP_FOR_A_LOCK = 0.001
# An exception in one of these could leave a lock taken for ever. A user's function of such a name
# is no exception, since it may be the job's work.
_MODULES_OF_LOCKS = frozenset(
    {"importlib._bootstrap", "logging", "multiprocessing.synchronize", "threading"}
)
_LOCKING = frozenset(
    {"acquire", "release", "__enter__", "__exit__", "_acquireLock", "_releaseLock"}
    | {"_acquire_restore", "_release_save"}
)


class Interruption(asyncio.CancelledError):
    """The job's lease is about to pass on."""


def _is_at_a_lock(thread: int) -> bool:
    frame = sys._current_frames().get(thread)
    if not frame or frame.f_globals.get("__name__") not in _MODULES_OF_LOCKS:
        return False
    return frame.f_code.co_name in _LOCKING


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
        with self._lock:
            if _is_at_a_lock(thread):
                return _NAP_FOR_A_LOCK
            if self._due_of.get(thread) is due:
                del self._due_of[thread]
                raise_in_thread(thread, Interruption)
        return _LONGEST_NAP


_started: Interrupter | None = None


def interrupter() -> Interrupter:
    """A forked child gets its own. Two threads that race here may start one each, which is safe."""
    global _started
    if not (found := _started) or not found.is_alive():
        (found := Interrupter()).start()
        _started = found
    return found
