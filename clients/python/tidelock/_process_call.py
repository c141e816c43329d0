"""A call in a ProcessPoolExecutor that can be withdrawn until it begins.

The pool sends calls to its workers' pipe ahead of time, and then refuses to cancel them. So a
worker looks for a mark before it begins one. See journal/bugs/a-process-pool-fetched-ahead.md.
"""

import contextlib
import os
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor
from typing import Any


class _WithdrawnError(Exception):
    pass


def _run_unless_marked(mark: str, func: Callable[..., Any], *args: Any) -> Any:
    if os.path.exists(mark):
        raise _WithdrawnError
    return func(*args)


def was_withdrawn(ended: Future[Any]) -> bool:
    return not ended.cancelled() and isinstance(ended.exception(), _WithdrawnError)


class ProcessCall:
    def __init__(self, pool: ProcessPoolExecutor, func: Callable[..., Any], *args: Any) -> None:
        # The pool's own semaphores are in /dev/shm, so that can be written.
        self._mark = f"/dev/shm/tidelock-withdrawn-{os.urandom(16).hex()}"
        self.future = pool.submit(_run_unless_marked, self._mark, func, *args)

    def withdraw(self) -> None:
        """A call that has begun goes on. The mark is a folder, since that takes no descriptor."""
        with contextlib.suppress(OSError):  # The rest of the block must be stopped in any case.
            os.mkdir(self._mark, 0o700)
            self.future.add_done_callback(lambda _: os.rmdir(self._mark))
