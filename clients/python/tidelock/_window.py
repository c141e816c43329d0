import asyncio
import dataclasses
from collections import OrderedDict
from collections.abc import Callable

MAX_IN_FLIGHT = 256
# While the service is congested, a client has this many requests out, and a share of its backlog.
# So the service's queue is short whatever is offered, and a client with many leases is not starved.
CONGESTED_WINDOW = 16
_ROUNDS_FOR_BACKLOG = 4


@dataclasses.dataclass
class _Lane:
    waiting: OrderedDict[asyncio.Event, None] = dataclasses.field(default_factory=OrderedDict)
    out: int = 0


class Window:
    """Keeps what the service cannot take yet here, where waiting is free. Urgent ones go first."""

    def __init__(self, congested: Callable[[], bool]) -> None:
        self._congested = congested
        self._urgent, self._ordinary = _Lane(), _Lane()

    async def enter(self, urgent: bool) -> Callable[[], None]:
        """Waits for a place, and gives the function that frees it."""
        lane, turn = self._urgent if urgent else self._ordinary, asyncio.Event()

        def leave() -> None:
            if turn.is_set():
                lane.out -= 1
            else:
                del lane.waiting[turn]
            self._let_out()

        lane.waiting[turn] = None
        self._let_out()
        try:
            await turn.wait()
        except asyncio.CancelledError:
            leave()
            raise
        return leave

    def _let_out(self) -> None:
        while (lane := self._urgent if self._urgent.waiting else self._ordinary).waiting:
            if not self._has_room(lane is self._urgent):
                return
            lane.waiting.popitem(last=False)[0].set()
            lane.out += 1

    def _has_room(self, urgent: bool) -> bool:
        out = self._urgent.out + self._ordinary.out
        backlog = len(self._urgent.waiting) + len(self._ordinary.waiting)
        size = CONGESTED_WINDOW + backlog // _ROUNDS_FOR_BACKLOG
        # Ordinary requests wait longest at the sequencer, so half is kept for urgent ones.
        fits = out < size // 2 or (urgent and (out < size or self._urgent.out < size // 2))
        return out < MAX_IN_FLIGHT and (fits or not self._congested())
