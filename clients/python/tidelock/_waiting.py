"""Blocks the caller until a call has ended: its thread, or under gevent or eventlet its greenlet.

A signal handler or a finalizer may begin a wait between any two lines of another. So this takes no
lock.
"""

import importlib
import itertools
import math
import socket
import threading
from collections.abc import Callable
from typing import Any

from . import _native
from ._fork import ForkDetector
from ._native import Call, now


def wait(call: Call, timeout: float = math.inf) -> bool:
    """False if the time ran out first."""
    library = socket.socket.__module__.partition(".")[0]
    if library in ("gevent", "eventlet") and (hub := _Hub.of_this_thread(library)).can_switch():
        return hub.wait(call, timeout)
    until = now() + timeout
    while not call.wait(timeout):  # A signal cuts it short, and its handler then runs here.
        if (timeout := until - now()) <= 0:
            return False
    return True


class _Hub:
    """One greenlet polls a queue for all of a thread's others, for as long as any waits."""

    def __init__(self, library: str) -> None:
        def find(path: str) -> Any:
            module, _, name = f"{library}{path}".rpartition(".")
            return getattr(importlib.import_module(module), name)

        self._spawn, self._current = find(".spawn"), find(".getcurrent")
        self._await_readable: Callable[[int], None]
        if library == "gevent":
            self._new_event, self._scheduler = find(".event.Event"), find(".get_hub")()
            self._await_readable = find(".socket.wait_read")
        else:
            self._new_event = find(".green.threading.Event")
            self._scheduler = find(".hubs.get_hub")().greenlet
            trampoline = find(".hubs.trampoline")
            self._await_readable = lambda descriptor: trampoline(descriptor, read=True)
        self._queue, self._fork = _native.new_queue(), ForkDetector()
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
