"""Spreads a burst of calls over many turns of the event loop, so that renewals run in between."""

import asyncio
import collections

from ._clock import now

CALLS_IN_A_TURN = 256


class Pace:
    def __init__(self) -> None:
        self._begun = 0  # In this turn.
        self._waiting = collections.deque[tuple[float, asyncio.Future[bool]]]()

    def admit(self, deadline: float) -> asyncio.Future[bool] | None:
        """Gives a future to wait for, unless the call may begin now. False is for too late."""
        loop = asyncio.get_running_loop()
        if not self._begun:
            loop.call_soon(self._next_turn)
        if self._begun < CALLS_IN_A_TURN and not self._waiting:
            self._begun += 1
            return None
        self._waiting.append((deadline, turn := loop.create_future()))
        return turn

    def _next_turn(self) -> None:
        self._begun = 0
        while self._waiting and self._begun < CALLS_IN_A_TURN:
            deadline, turn = self._waiting.popleft()
            if not turn.cancelled():
                turn.set_result(in_time := now() < deadline)
                self._begun += in_time
        if self._begun:
            asyncio.get_running_loop().call_soon(self._next_turn)
