"""Keeps a job's cancellation out of the standard library's code that takes or releases a lock.

An exception there could leave the lock taken for ever. So the job's own thread raises it instead,
at its first step outside that code. See journal/bugs/a-pool-worked-beside-the-next-holder.md.
"""

import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any

_RELEASING = frozenset({"release", "__exit__", "_releaseLock"})
_LOCKING = _RELEASING | {
    "acquire",
    "__enter__",
    "_acquireLock",
    "_acquire_restore",
    "_release_save",
}
# By module, since a user's function of such a name may be the job's work.
_SPARED = {
    "importlib._bootstrap": _LOCKING | {"cb"},
    "logging": _LOCKING,
    "multiprocessing.sharedctypes": _LOCKING,
    "multiprocessing.synchronize": _LOCKING,
    "threading": _LOCKING,
    __name__: frozenset({"__del__", "on_event"}),
}


def is_locking(frame: FrameType) -> bool:
    return frame.f_code.co_name in _SPARED.get(frame.f_globals.get("__name__", ""), ())


def outermost_locking(frame: FrameType | None) -> FrameType | None:
    """Looks at `frame` and its callers."""
    found = None
    while frame:
        found, frame = frame if is_locking(frame) else found, frame.f_back
    return found


def waits_for_a_process(frame: FrameType) -> bool:
    """Whether the calling thread, in `frame`, has yet to get a lock of `multiprocessing`."""
    is_entering = frame.f_code.co_qualname == "SemLock.__enter__"
    return is_entering and not frame.f_locals["self"]._semlock._is_mine()


def cancel_after_locking(cancel: Callable[[], None]) -> None:
    """Runs `cancel` before this thread's next call of other code, or once it has released a lock.

    What `cancel` raises comes out of that call. This ends any profiling of the thread.
    """

    def on_event(frame: FrameType, event: str, callee: Any) -> None:
        if event == "return":
            is_safe = frame.f_code.co_name in _RELEASING and is_locking(frame)
            is_safe = is_safe and not outermost_locking(frame.f_back)
        else:
            is_call = event == "call" or (event == "c_call" and callee.__name__ not in _RELEASING)
            is_safe = is_call and not outermost_locking(frame)
        if is_safe:
            sys.setprofile(None)
            cancel()

    sys.setprofile(on_event)


class _OnLeaving:
    def __init__(self, thread: int, cancel: Callable[[], None]) -> None:
        self._thread, self._cancel = thread, cancel

    def __del__(self) -> None:
        if threading.get_ident() == self._thread:
            cancel_after_locking(self._cancel)


def cancel_after(frame: FrameType, thread: int, cancel: Callable[[], None]) -> None:
    """Has another thread call `cancel_after_locking` as it leaves `frame`, and frees it.

    Python has no call that sets another thread's profiler. But a thread frees its own locals.
    """
    frame.f_locals.setdefault("<tidelock>", _OnLeaving(thread, cancel))
