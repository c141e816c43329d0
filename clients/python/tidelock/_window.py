import asyncio
from collections import OrderedDict
from collections.abc import Callable

MAX_IN_FLIGHT = 256
# Other requests wait longest at a frontend, so they may not keep urgent ones from being sent.
_MAX_ORDINARY_IN_FLIGHT = MAX_IN_FLIGHT // 2
MAX_QUEUED = 16_384  # Of each kind, urgent or not.


class Window:
    """Keeps what an identity may not send yet here, where waiting is free. Urgent ones go first."""

    def __init__(self) -> None:
        self._urgent = OrderedDict[asyncio.Event, None]()
        self._ordinary = OrderedDict[asyncio.Event, None]()
        self._taken = 0  # Places.

    async def enter(self, urgent: bool) -> Callable[[], None] | None:
        """Waits for a place, and gives the function that frees it; or None if too many wait."""
        queue, turn = self._urgent if urgent else self._ordinary, asyncio.Event()
        if len(queue) >= MAX_QUEUED:
            return None

        def leave() -> None:
            if turn.is_set():
                self.hold(-1)
            else:
                del queue[turn]

        queue[turn] = None
        self._let_out()
        try:
            await turn.wait()
        except asyncio.CancelledError:
            leave()
            raise
        return leave

    def hold(self, places: int) -> None:
        """Takes places at once, or frees them if the count is negative.

        A finished write holds a place until it is acknowledged, which keeps every write's number
        within MAX_IN_FLIGHT of the oldest.
        """
        self._taken += places
        self._let_out()

    def _let_out(self) -> None:
        for queue, limit in (
            (self._urgent, MAX_IN_FLIGHT),
            (self._ordinary, _MAX_ORDINARY_IN_FLIGHT),
        ):
            while queue and self._taken < limit:
                queue.popitem(last=False)[0].set()
                self._taken += 1
