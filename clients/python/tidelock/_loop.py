import asyncio
import os
import sys
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from queue import SimpleQueue
from typing import Any, TypeVar

from . import errors
from ._fork import ForkDetector

T = TypeVar("T")
_Wake = Callable[[object], None]
_LONGEST_EXIT = 1


class Loop:
    """An event loop on a thread of its own, for callers that block.

    A signal handler or a finalizer may call it between any two lines of another call. So it takes
    no lock, and uses no concurrent Future, which has one. A SimpleQueue is made for this.
    """

    def __init__(self) -> None:
        self._loop, self._fork = asyncio.new_event_loop(), ForkDetector()
        self._waiters: set[SimpleQueue[object]] = set()
        # Only the loop's thread uses these.
        self._tasks: set[asyncio.Task[Any]] = set()
        self._stopper: asyncio.Task[None] | None = None
        self._open = True
        self._thread = threading.Thread(target=self._serve, name="tidelock", daemon=True)
        self._thread.start()

    @property
    def inherited(self) -> bool:
        return self._fork.in_child

    def run(self, work: Coroutine[Any, Any, T], undo: Callable[[T], None] | None = None) -> T:
        """If the caller is interrupted, `work` is cancelled, or else `undo` gets its result."""
        if self.inherited:
            work.close()
            raise RuntimeError("a Tidelock client does not survive a fork; make a new one")
        if sys.is_finalizing():  # Our thread will never run again.
            work.close()
            raise errors.NotExecutedError("nothing was done: the program is ending")
        started: list[asyncio.Task[T]] = []

        def start(wake: _Wake) -> None:
            if not self._open:
                work.close()
                return wake(None)
            started.append(task := self._loop.create_task(work))
            self._tasks.add(task)
            task.add_done_callback(self._forget)
            task.add_done_callback(wake)

        def abandon() -> None:
            for task in started:
                succeeded = not (task.cancel() or task.cancelled() or task.exception())
                if succeeded and undo and self._open:
                    undo(task.result())

        try:
            waited = self._call(start)
        except BaseException:  # Such as a KeyboardInterrupt.
            self._post(abandon)
            raise
        if not waited:
            raise errors.UnknownError("a finalizer made this call, so it goes on without a result")
        if not started:
            work.close()
            raise errors.NotExecutedError("nothing was done: the client is closed")
        return started.pop().result()  # Or its error would be in a cycle with the caller's frame.

    def stop(self, close: Callable[[], Awaitable[None]] | None = None) -> None:
        """Runs `close`, and returns when every call has ended, as each then soon does."""

        async def drain() -> None:
            try:
                if close:
                    await close()
            finally:
                self._open = False
                while others := asyncio.all_tasks() - {asyncio.current_task()}:
                    await asyncio.wait(others)
                self._loop.stop()

        def start(_: _Wake) -> None:
            self._stopper = self._stopper or self._loop.create_task(drain())

        if not (self.inherited or sys.is_finalizing()) and self._call(start):
            self._await_exit()

    def _await_exit(self) -> None:
        """OpenSSL takes a lock as a thread exits, after `join`. A child must not inherit that."""
        thread, limit = self._thread.native_id, time.monotonic() + _LONGEST_EXIT
        if thread != threading.get_native_id():
            while os.access(f"/proc/self/task/{thread}", os.F_OK) and time.monotonic() < limit:
                time.sleep(0.0002)

    def _serve(self) -> None:
        self._loop.run_forever()
        self._loop.close()
        for waiter in self._waiters.copy():
            waiter.put(None)

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            task.exception()  # Its caller may not be waiting.

    def _post(self, callback: Callable[[], object]) -> bool:
        """False if the loop is closed."""
        try:
            self._loop.call_soon_threadsafe(callback)
        except RuntimeError:
            if not self._loop.is_closed():
                raise
            return False
        return True

    def _call(self, start: Callable[[_Wake], None]) -> bool:
        """Runs `start` on the loop, and waits until it wakes us, or the loop is closed.

        False on the loop's own thread, which cannot wait. The garbage collector can run there.
        """
        waiter: SimpleQueue[object] = SimpleQueue()
        try:
            self._waiters.add(waiter)
            if self._post(lambda: start(waiter.put)):
                # Once our thread has ended, another may have its id.
                if threading.get_ident() == self._thread.ident and not self._loop.is_closed():
                    return False
                waiter.get()
            return True
        finally:
            self._waiters.discard(waiter)
