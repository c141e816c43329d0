"""The executor jobs of `async with` blocks. Doubt cancels those that have not begun."""

import asyncio
import contextlib
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

from ._introspection import is_shielded
from ._native import now
from ._process_call import ProcessCall, was_withdrawn
from ._scopes import Member

if TYPE_CHECKING:
    from ._block import Block


class Job:
    """It is in its blocks' `jobs` until it has ended, even if its future is cancelled."""

    _future: asyncio.Future[Any] | None = None
    _process_call: ProcessCall | None = None
    shielded = False

    def __init__(self, blocks: list["Block"], creator: Member | None) -> None:
        self._blocks, self._creator, self._submitted_at = blocks, creator, now()
        self._creators_own = set(creator.entered if creator else ())
        self._follows_doubt = any(block.doubted_since(self._submitted_at) for block in blocks)
        self._cleans_up = bool(creator and creator.told)
        # Whoever claims the job first either runs it or cancels it.
        unclaimed = threading.Lock()
        self._claim: Callable[[], bool] = lambda: unclaimed.acquire(blocking=False)

    def submit(
        self,
        run_in_executor: Callable[..., asyncio.Future[Any]],
        executor: Executor | None,
        func: Callable[..., Any],
        *args: Any,
    ) -> asyncio.Future[Any]:
        for block in self._blocks:
            block.jobs.add(self)
        try:
            if executor is None or type(executor) is ThreadPoolExecutor:
                self._future = run_in_executor(executor, self._run, func, *args)
            else:  # Another kind may pickle what it runs.
                if isinstance(executor, ProcessPoolExecutor):
                    self._process_call = ProcessCall(executor, func, *args)
                    (submitted := self._process_call.future).add_done_callback(self._on_answer)
                else:
                    submitted = executor.submit(func, *args)
                submitted.add_done_callback(self._end)
                self._claim = submitted.cancel
                self._future = asyncio.wrap_future(submitted, loop=self._blocks[0].loop)
        except BaseException:
            self._end()
            raise
        self._future.add_done_callback(self._on_done)
        return self._future

    def stop_for(self, block: "Block") -> None:
        if not self._is_stopped_by(block):
            return
        if self._claim():
            self._cancel()
        elif self._process_call:
            self._process_call.withdraw()

    def is_stopped(self) -> bool:
        return any(map(self._is_stopped_by, self._blocks))

    def wake_blocks(self) -> None:
        """A job may see a doubt first. Its blocks must know of it before the job's waiter does."""
        for block in self._blocks:
            if block.doubted_since(self._submitted_at):
                block.wake()

    def _is_stopped_by(self, block: "Block") -> bool:
        """For any thread. A job that is submitted in doubt has as long as its task had then."""
        # A `shield` leaves no trace once its caller has been cancelled.
        if is_shielded(self._future):
            self.shielded = True
        if self._follows_doubt:
            is_due = now() >= (block.limit if self._cleans_up else block.safe_until)
        else:
            is_due = block.doubted_since(self._submitted_at)
        if self.shielded or not is_due:
            return False
        return block in self._creators_own or not (self._creator and self._creator.is_spared())

    def _run(self, func: Callable[..., Any], *args: Any) -> Any:
        if not self._claim():
            return None
        try:
            if not self.is_stopped():  # The loop may be stalled.
                return func(*args)
            self._blocks[0].loop.call_soon_threadsafe(self._refuse)  # It precedes the result.
        finally:
            self._end()

    def _on_answer(self, submitted: Future[Any]) -> None:
        if was_withdrawn(submitted):
            with contextlib.suppress(RuntimeError):  # The loop may have closed.
                self._blocks[0].loop.call_soon_threadsafe(self._refuse)  # It precedes the error.

    def _refuse(self) -> None:
        self.wake_blocks()
        self._cancel()

    def _cancel(self) -> None:
        if self._future:
            self._future.cancel()
        self._end()

    def _on_done(self, _: object) -> None:
        self._future = None
        if self._claim():
            self._end()

    def _end(self, _: object = None) -> None:
        for block in self._blocks:
            block.jobs.discard(self)
