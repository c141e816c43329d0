"""The executor jobs of `async with` blocks.

Doubt cancels those that have not begun. One that has is cancelled shortly before the name can pass
on: see `_interruption` for threads, and `_process_call` for processes.
"""

import asyncio
import contextlib
import math
import threading
from collections.abc import Callable
from concurrent.futures import (
    BrokenExecutor,
    Executor,
    Future,
    ProcessPoolExecutor,
    ThreadPoolExecutor,
)
from typing import Any

from ._interruption import Interruption, interrupter
from ._introspection import is_shielded
from ._native import now
from ._process_call import ProcessCall, Term, was_declined, was_interrupted
from ._scopes import BlockView, Member
from ._shared_time import SharedTime

_UNKNOWN_EXECUTOR = (
    "a {} might begin this job, or go on with it, after the lease has passed on; use a "
    "ThreadPoolExecutor or a ProcessPoolExecutor, or submit the job under `tidelock.outside()`"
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
    shielded = _is_withdrawn = False
    is_lost = False  # Its pool has broken. Its worker may go on, and will never report.

    def __init__(self, blocks: list[BlockView], creator: Member | None) -> None:
        self._blocks, self._creator, self._submitted_at = blocks, creator, now()
        self._permits: dict[BlockView, SharedTime] = {}  # See `Term`.
        self._freed_from: set[BlockView] = set()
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
        self._freed_from.update(block for block in self._blocks if block.over)
        try:
            if executor is None or isinstance(executor, ThreadPoolExecutor):
                interrupter()  # A pool's thread might be unable to start it.
            if executor is None or type(executor) is ThreadPoolExecutor:
                self._future = run_in_executor(executor, self._run, func, *args)
            elif isinstance(executor, ProcessPoolExecutor | ThreadPoolExecutor):
                # A subclass of either may pickle what it runs.
                self._process_call = ProcessCall(executor, func, *args)
                self._permits = {block: SharedTime() for block in self._blocks}
                self._future = self._blocks[0].loop.create_future()
                self._submit_call()
                self._blocks[0].loop.call_soon(self._grant_permits)  # A `shield` may follow.
            else:
                raise RuntimeError(_UNKNOWN_EXECUTOR.format(type(executor).__name__))
        except BaseException:
            self._end()
            raise
        self._future.add_done_callback(self._on_done)
        return self._future

    def free_from(self, block: BlockView) -> None:
        """The block has ended without doubt. That lets a job go on, if it is still wanted."""
        if self._future and not (self._future.done() or self.is_lost):
            self._freed_from.add(block)
            self._grant_permits()

    def stop_for(self, block: BlockView) -> None:
        if not self._is_stopped_by(block):
            return self._grant_permits()
        if self._claim():
            self._cancel()
        elif self._process_call:  # A pool refuses to cancel the calls that it has sent ahead.
            self._is_withdrawn = True
            self._permits[block].close()

    def is_stopped(self) -> bool:
        return any(map(self._is_stopped_by, self._blocks))

    def wake_blocks(self) -> None:
        """A job may see a doubt first. Its blocks must know of it before the job's waiter does."""
        for block in self._blocks:
            if block.doubted_since(self._submitted_at):
                block.wake()

    def _is_stopped_by(self, block: BlockView) -> bool:
        """For any thread. A job that is submitted in doubt has as long as its task had then."""
        is_bound = self._is_bound_by(block)
        if self._follows_doubt:
            is_due = now() >= max(block.safe_until, self._grace(block))
        else:
            is_due = block.doubted_since(self._submitted_at)
        return is_due and is_bound

    def _is_bound_by(self, block: BlockView) -> bool:
        """For any thread. A `shield` leaves no trace once its caller has been cancelled."""
        if is_shielded(self._future):
            self.shielded = True
        if self.shielded or block in self._freed_from:
            return False
        return block in self._creators_own or not (self._creator and self._creator.is_spared())

    def _grace(self, block: BlockView) -> float:
        """A clean-up may begin until the time to wind down is over, once that has been set."""
        has_grace = self._follows_doubt and self._cleans_up and block.limit < math.inf
        return block.limit if has_grace else -math.inf

    def _interrupt_at(self) -> float:
        """For any thread. A block frees its jobs before its lease, so that is read last."""
        times = {x: max(x.name_kept_until, self._grace(x)) - x.notice for x in self._blocks}
        return min((at for x, at in times.items() if self._is_bound_by(x)), default=math.inf)

    def _may_begin(self) -> bool:
        return not self.is_stopped() and now() < self._interrupt_at()

    def _run(self, func: Callable[..., Any], *args: Any) -> Any:
        if not self._claim():
            return None
        try:
            if self._may_begin():  # The loop may be stalled.
                with contextlib.suppress(Interruption):
                    return interrupter().call(self._interrupt_at, func, *args)
            self._blocks[0].loop.call_soon_threadsafe(self._refuse)  # It precedes the result.
        finally:
            self._end()

    def _submit_call(self) -> None:
        assert self._process_call
        self._grant_permits()
        terms = [
            Term(
                block.shared_safe_until(),
                permit.address,
                0 if self._follows_doubt else block.margin_of_doubt,
                self._grace(block),
                block.notice,
            )
            for block, permit in self._permits.items()
            if self._is_bound_by(block)
        ]
        submitted = self._process_call.submit(terms)
        self._claim = submitted.cancel
        submitted.add_done_callback(self._on_answer)

    def _grant_permits(self) -> None:
        for block, permit in self._permits.items():
            if not self._is_bound_by(block):
                permit.set_to_infinity()

    def _on_answer(self, submitted: Future[Any]) -> None:
        """For any thread."""
        if not submitted.cancelled():
            self.is_lost = isinstance(submitted.exception(), BrokenExecutor)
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
        elif was_interrupted(submitted):
            self._refuse()
        elif not was_declined(submitted):
            _pass_on(submitted, self._future)
        elif self._is_withdrawn or not self._may_begin():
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

    def _end(self) -> None:
        if self.is_lost:
            return
        for block in self._blocks:
            block.jobs.discard(self)
