"""Spreads a burst of calls over many turns of the event loop, so that renewals run in between."""

import asyncio
import collections

CALLS_IN_A_TURN = 256


class Pace:
    def __init__(self) -> None:
        self._begun = 0  # In this turn.
        self._waiting = collections.deque[asyncio.Future[None]]()

    def admit(self) -> asyncio.Future[None] | None:
        """Gives a future to wait for, unless the call may begin now."""
        loop = asyncio.get_running_loop()
        if not self._begun:
            loop.call_soon(self._next_turn)
        if self._begun < CALLS_IN_A_TURN and not self._waiting:
            self._begun += 1
            return None
        self._waiting.append(turn := loop.create_future())
        return turn

    def _next_turn(self) -> None:
        self._begun = 0
        while self._waiting and self._begun < CALLS_IN_A_TURN:
            if not (turn := self._waiting.popleft()).cancelled():
                turn.set_result(None)
                self._begun += 1
        if self._begun:
            asyncio.get_running_loop().call_soon(self._next_turn)
