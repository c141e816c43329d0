"""A call in a pool whose worker begins it only while its leases are known to be good.

The worker needs no word from the event loop, which may be stalled, paused or dead by then.
See journal/bugs/a-pool-worked-beside-the-next-holder.md.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any, NamedTuple

from ._native import now
from ._shared_time import Address, SharedTime


class Term(NamedTuple):
    """One block allows the call until `margin` before its `safe_until`, or else until `grace`."""

    safe_until: Address
    margin: float
    grace: float

    def end(self) -> float:
        until = self.safe_until.read()
        return -math.inf if until is None else max(until - self.margin, self.grace)


class _DeclinedError(Exception):
    pass


def _run_if_allowed(
    permit: Address, terms: list[Term], func: Callable[..., Any], *args: Any
) -> Any:
    try:
        spared_until = permit.read()
        end = min((term.end() for term in terms), default=math.inf)
    except OSError as error:
        raise RuntimeError(
            "the job was not begun: its worker cannot read the lease's `safe_until` from the "
            "program's System V shared memory"
        ) from error
    if spared_until is None or now() >= max(spared_until, end):
        raise _DeclinedError
    return func(*args)


def was_declined(ended: Future[Any]) -> bool:
    return not ended.cancelled() and isinstance(ended.exception(), _DeclinedError)


class ProcessCall:
    """A pool sends calls to its workers ahead of time, and then refuses to cancel them."""

    is_withdrawn = False

    def __init__(self, pool: Executor, func: Callable[..., Any], *args: Any) -> None:
        self._pool, self._call, self._permit = pool, (func, *args), SharedTime()

    def submit(self, terms: list[Term]) -> Future[Any]:
        return self._pool.submit(_run_if_allowed, self._permit.address, terms, *self._call)

    def spare(self) -> None:
        """It may begin whatever becomes of its leases."""
        self._permit.set_to_infinity()

    def withdraw(self) -> None:
        """A call that has begun goes on."""
        self.is_withdrawn = True
        self._permit.close()
