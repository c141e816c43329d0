"""Where waiters queue inside their own client."""

import asyncio
from collections import OrderedDict

# So many polls may be out, and as many confirms that a notice prompted. So however many waiters
# there are, they leave room for renewals and for ordinary requests.
MAX_CONFIRMS = 32
# Over a rate, a due renewal waits for each urgent poll that is out.
MAX_URGENT_POLLS_OVER_RATE = 4


class Lane:
    """Admits so many waiters at a time, in order. Each is known by the event that wakes it."""

    def __init__(self, room: int) -> None:
        self._room = room
        self._admitted = set[asyncio.Event]()
        self._waiting = OrderedDict[asyncio.Event, None]()

    def enter(self, waiter: asyncio.Event) -> None:
        if len(self._admitted) < self._room:
            self._admitted.add(waiter)
        else:
            self._waiting[waiter] = None

    def admits(self, waiter: asyncio.Event) -> bool:
        return waiter in self._admitted

    def leave(self, waiter: asyncio.Event) -> None:
        self._waiting.pop(waiter, None)
        self._admitted.discard(waiter)
        if self._waiting and len(self._admitted) < self._room:
            first, _ = self._waiting.popitem(last=False)
            self._admitted.add(first)
            first.set()
