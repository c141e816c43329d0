"""Blocks the caller until a call has ended: its thread, or under gevent or eventlet its greenlet.

A signal handler or a finalizer may begin a wait between any two lines of another. So this takes no
lock.
"""

import importlib
import itertools
import math
import signal
import sys
import threading
from collections.abc import Callable
from typing import Any

from . import _native
from ._fork import ForkDetector
from ._native import Call, now

# Another thread may take a signal. That wakes nobody, and only the main thread runs the handler.
_MAIN_THREADS_NAP = 0.1
_NAP_WITHOUT_A_QUEUE = 0.01


def _patcher_of(gevents_name: str, eventlets_name: str) -> str | None:
    """The library that has made that standard module green, if any."""
    for module, question, name in (
        ("gevent.monkey", "is_module_patched", gevents_name),
        ("eventlet.patcher", "is_monkey_patched", eventlets_name),
    ):
        if (is_patched := getattr(sys.modules.get(module), question, None)) and is_patched(name):
            return module.partition(".")[0]
    return None


def wait(call: Call, timeout: float = math.inf) -> bool:
    """False if the time ran out first."""
    nap = _way_to_nap()
    until = now() + timeout
    while not nap(call, timeout):  # A signal's handler runs between two naps.
        if (timeout := until - now()) <= 0:
            return False
    return True


def wait_in_own_thread(call: Call) -> bool:
    """A real daemon thread runs no greenlet: Python's exit would unwind that without the GIL."""
    if _patcher_of("threading", "thread"):
        return wait(call)
    while not call.wait(math.inf):
        pass
    return True


def _way_to_nap() -> Callable[[Call, float], bool]:
    library = _patcher_of("threading", "thread") or _patcher_of("socket", "socket")
    if library and (hub := _Hub.of_this_thread(library)).can_switch():
        return hub.wait
    if threading.get_ident() == threading.main_thread().ident:
        return lambda call, timeout: call.wait(min(timeout, _MAIN_THREADS_NAP))
    return Call.wait


def start_without_signals(thread: threading.Thread) -> None:
    """A signal that the library's thread took would interrupt no system call of the program's."""
    if _patcher_of("threading", "thread"):  # A greenlet has no mask of its own.
        return thread.start()
    before = signal.pthread_sigmask(signal.SIG_BLOCK, ())
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        thread.start()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


class _Hub:
    """One greenlet polls a queue for all of a thread's others, for as long as any waits."""

    def __init__(self, library: str) -> None:
        def find(path: str) -> Any:
            module, _, name = f"{library}{path}".rpartition(".")
            return getattr(importlib.import_module(module), name)

        self._spawn, self._current = find(".spawn"), find(".getcurrent")
        self._sleep = find(".sleep")
        self._await_readable: Callable[[int], None]
        if library == "gevent":
            self._new_event, self._scheduler = find(".event.Event"), find(".get_hub")()
            self._await_readable = find(".socket.wait_read")
        else:
            self._new_event = find(".green.threading.Event")
            self._scheduler = find(".hubs.get_hub")().greenlet
            trampoline = find(".hubs.trampoline")
            self._await_readable = lambda descriptor: trampoline(descriptor, read=True)
        self._fork = ForkDetector()
        self._events: dict[int, Any] = {}
        self._tags = itertools.count()
        self._poller: object = None

    @staticmethod
    def of_this_thread(library: str) -> "_Hub":
        hub = _hubs.get(threading.get_native_id())
        return hub if hub and not hub._fork.in_child else _Hub(library)

    def can_switch(self) -> bool:
        """Not in a signal handler that has interrupted a greenlet which the wait needs."""
        return self._current() not in (self._scheduler, self._poller)

    def wait(self, call: Call, timeout: float) -> bool:
        if self._poller is None:
            try:
                self._queue = _native.new_queue()
            except OSError:  # No descriptor is left, and a wait for doubt must still end.
                self._sleep(min(timeout, _NAP_WITHOUT_A_QUEUE))
                return call.wait(0)
        event = self._events[tag := next(self._tags)] = self._new_event()
        call.notify(self._queue, tag)
        if self._poller is None:  # Under eventlet, a greenlet is false until it has started.
            _hubs[thread := threading.get_native_id()] = self
            self._poller = self._spawn(self._poll, thread)
        return bool(event.wait(None if timeout == math.inf else timeout))

    def _poll(self, thread: int) -> None:
        try:
            while self._events:
                self._await_readable(self._queue.fileno())
                # Greenlets survive a fork. Their calls have then ended, but no tag says so.
                for tag in list(self._events) if self._fork.in_child else self._queue.take():
                    self._events.pop(tag).set()
        finally:
            if _hubs.get(thread) is self:
                del _hubs[thread]


_hubs: dict[int, _Hub] = {}  # By thread, while its poller runs.
