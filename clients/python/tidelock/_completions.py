"""Tells an asyncio loop which calls have ended."""

import asyncio
import contextvars
import itertools
import os
import weakref
from collections.abc import Callable
from typing import TypeVar

from . import _native, _results
from ._config import Config
from ._native import Call
from ._session import Session
from ._values import Handle
from ._vital import vital

T = TypeVar("T")


class _Reader:
    """Only the loop refers to it, so it is dropped when the loop closes."""

    def __init__(self, on_readable: Callable[[], object], on_dropped: Callable[[], None]) -> None:
        self._on_readable, self._on_dropped = on_readable, on_dropped

    def __call__(self) -> None:
        self._on_readable()

    def __del__(self) -> None:
        self._on_dropped()


class AsyncSession(Session):
    def __init__(self, config: Config | str | os.PathLike[str] | None) -> None:
        self._loop, self._queue = asyncio.get_running_loop(), _native.new_queue()
        super().__init__(config)
        self._futures: dict[int, asyncio.Future[None]] = {}
        self._turns = weakref.WeakValueDictionary[object, asyncio.Lock]()
        self._tags = itertools.count()
        self._close: asyncio.Future[None] | None = None
        reader = _Reader(self._deliver, self._close_with_loop)
        # In a context of its own, so that it keeps none of its creator's blocks alive.
        contextvars.Context().run(self._loop.add_reader, self._queue.fileno(), reader)

    def end_of(self, call: Call) -> asyncio.Future[None]:
        future = self._futures[tag := next(self._tags)] = self._loop.create_future()
        call.notify(self._queue, tag)
        return future

    def turn_to_spend(self, handle: Handle) -> asyncio.Lock:
        """A cancelled call leaves what it won to its retry only once its task has run again."""
        return self._turns.setdefault(getattr(handle, "token", None), asyncio.Lock())

    async def finish(self, call: Call, read: Callable[[Call], T]) -> T:
        """If the caller is cancelled, a waiter leaves the line, and what it won is given back."""
        try:
            await self.end_of(call)
            if call.status():
                raise _results.error(call)
            return read(call)
        finally:
            call.free()

    async def close(self) -> None:
        if self.fork.in_child or self._loop.is_closed():  # A child shares its parent's poller.
            return
        if not self._close:
            self.closing, self._close = True, self.end_of(self.native.close())
            self._close.add_done_callback(self._on_closed)
        await asyncio.wait([self._close])  # Unlike a plain `await`, this never cancels it.

    def _close_with_loop(self) -> None:
        """Without the loop, nobody can release a lease, or hear that a wait has won one."""
        if not self.closing:
            self.closing = True
            self.native.close().free()

    def _on_closed(self, _: object) -> None:
        self.free()
        self._loop.remove_reader(self._queue.fileno())
        while self._deliver():
            pass
        del self._queue  # No call can begin any more.

    @vital
    def _deliver(self) -> bool:
        self.require_same_process()
        for tag in (tags := self._queue.take()):
            if not (future := self._futures.pop(tag)).done():
                future.set_result(None)
        return bool(tags)
