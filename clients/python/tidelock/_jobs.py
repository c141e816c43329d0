"""The executor jobs of `async with` blocks. Doubt cancels those that have not begun."""

import asyncio
import math
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

from ._introspection import is_shielded
from ._native import now
from ._process_call import ProcessCall, Term, was_declined
from ._scopes import BlockView, Member

_UNKNOWN_EXECUTOR = (
    "a {} might begin this job after the lease has passed on; use a ThreadPoolExecutor or a "
    "ProcessPoolExecutor, call `lease.fence()` first, or submit the job under `tidelock.outside()`"
)


def _pass_on(ended: Future[Any], future: asyncio.Future[Any]) -> None:
    if (error := ended.exception()) is None:
        future.set_result(ended.result())
    elif isinstance(error, StopIteration):  # An asyncio future refuses it.
        future.set_exception(RuntimeError(f"the job raised {error!r}"))
    else:
        future.set_exception(error)


class Job:
    """It is in its blocks' `jobs` until it has ended, even if its future is cancelled."""

    _future: asyncio.Future[Any] | None = None
    _process_call: ProcessCall | None = None
    shielded = False

    def __init__(self, blocks: list[BlockView], creator: Member | None) -> None:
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
            elif isinstance(executor, ProcessPoolExecutor | ThreadPoolExecutor):
                # A subclass of either may pickle what it runs.
                self._process_call = ProcessCall(executor, func, *args)
                self._future = self._blocks[0].loop.create_future()
                self._submit_call()
            elif not all(block.is_fenced for block in self._blocks):
                raise RuntimeError(_UNKNOWN_EXECUTOR.format(type(executor).__name__))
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

    def stop_for(self, block: BlockView) -> None:
        if not self._is_stopped_by(block):
            return self._spare_call_if_shielded()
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

    def _is_stopped_by(self, block: BlockView) -> bool:
        """For any thread. A job that is submitted in doubt has as long as its task had then."""
        # A `shield` leaves no trace once its caller has been cancelled.
        if is_shielded(self._future):
            self.shielded = True
        if self._follows_doubt:
            is_due = now() >= max(block.safe_until, self._grace(block))
        else:
            is_due = block.doubted_since(self._submitted_at)
        if self.shielded or not is_due:
            return False
        return self._is_bound_by(block)

    def _is_bound_by(self, block: BlockView) -> bool:
        return block in self._creators_own or not (self._creator and self._creator.is_spared())

    def _grace(self, block: BlockView) -> float:
        """A clean-up may begin until the time to wind down is over, once that has been set."""
        return block.limit if self._cleans_up and block.limit < math.inf else -math.inf

    def _run(self, func: Callable[..., Any], *args: Any) -> Any:
        if not self._claim():
            return None
        try:
            if not self.is_stopped():  # The loop may be stalled.
                return func(*args)
            self._blocks[0].loop.call_soon_threadsafe(self._refuse)  # It precedes the result.
        finally:
            self._end()

    def _submit_call(self) -> None:
        assert self._process_call
        terms = [
            Term(block.shared_safe_until(), 0, self._grace(block))
            if self._follows_doubt
            else Term(block.shared_safe_until(), block.margin_of_doubt, -math.inf)
            for block in self._blocks
            if self._is_bound_by(block)
        ]
        self._spare_call_if_shielded()
        submitted = self._process_call.submit(terms)
        self._claim = submitted.cancel
        submitted.add_done_callback(self._on_answer)

    def _spare_call_if_shielded(self) -> None:
        if self._process_call and (self.shielded or not any(map(self._is_bound_by, self._blocks))):
            self._process_call.spare()

    def _on_answer(self, submitted: Future[Any]) -> None:
        """For any thread."""
        if not was_declined(submitted):
            self._end()
        try:
            self._blocks[0].loop.call_soon_threadsafe(self._take_answer, submitted)
        except RuntimeError:  # The loop has closed.
            self._end()

    def _take_answer(self, submitted: Future[Any]) -> None:
        assert self._process_call
        if not self._future or self._future.done() or submitted.cancelled():
            self._cancel()
        elif not was_declined(submitted):
            _pass_on(submitted, self._future)
        elif self.is_stopped() or self._process_call.is_withdrawn:
            self._refuse()
        else:  # The worker could not know of a `shield`, or of a renewal that was just arriving.
            try:
                self._submit_call()
            except RuntimeError as error:  # The pool has been shut down, or is broken.
                self._future.set_exception(error)
                self._end()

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
