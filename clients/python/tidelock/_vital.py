"""What happens if memory runs out in the code that carries a doubt to a block's work."""

import functools
import os
from collections.abc import Callable
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")


def vital(step: Callable[P, T]) -> Callable[P, T]:
    """Aborts the process if the step runs out of memory, as the C++ client does.

    asyncio would only log the MemoryError, and the work would go on without hearing of its doubt.
    """

    @functools.wraps(step)
    def guarded(*args: P.args, **kwargs: P.kwargs) -> T:
        try:
            return step(*args, **kwargs)
        except MemoryError:
            try:
                os.write(2, b"tidelock: out of memory, so a lease's work could not be stopped\n")
            finally:
                os.abort()

    return guarded
