"""When a connection sends. The numbered rules are those of docs/protocol.md.

Times are whole nanoseconds, so that they are exactly those of the C++ and Go clients.
"""

MICROSECOND = 1_000
MILLISECOND = 1_000_000
SECOND = 1_000_000_000
NEVER = 2**63

_SHORTEST_BACKOFF = 20 * MILLISECOND
SHORTEST_SILENCE = 10 * MILLISECOND  # Rule 7.
_LONGEST_BACKOFF = 200 * MILLISECOND
_LONGEST_ROUND_TRIP = 100 * MILLISECOND
MAX_ADVICE = 250 * MILLISECOND  # No wait counts as longer.
MAX_DEFERRAL = 2 * SECOND

_CALLS_PER_RETRY = 4
_MAX_BUDGET = 16 * _CALLS_PER_RETRY


class Pacing:
    def __init__(self) -> None:
        self.wait = 10 * MILLISECOND
        self._round_trip = 5 * MILLISECOND
        self._last_round_trip = _LONGEST_ROUND_TRIP
        self._budget = _MAX_BUDGET  # In quarters of a retry.

    def on_advice(self, round_trip: int, wait: int) -> None:
        """Rule 2. A stall makes one sample late, and a queue in the network makes them all late.

        So does a pause of this process, which the cap keeps from delaying retries for long.
        """
        round_trip = min(round_trip, _LONGEST_ROUND_TRIP)
        self._round_trip = min(round_trip, self._last_round_trip)
        self._last_round_trip = round_trip
        self.wait = min(wait, MAX_ADVICE)

    @property
    def margin(self) -> int:
        return 2 * self._round_trip

    @property
    def timeout(self) -> int:
        return self.wait + self.margin

    @property
    def spacing(self) -> int:
        """Rule 3."""
        return self.timeout // 3

    def backoff(self, waited: int, random: int) -> int:
        """Rule 5. `random` spreads a fleet out, by up to a quarter either way."""
        steps = 1024
        usual = min(max(waited, min(4 * self.timeout, _SHORTEST_BACKOFF)), _LONGEST_BACKOFF)
        return max(usual * 3 // 4 + usual * (random % steps) // (2 * steps), self.timeout)

    def earn(self) -> None:
        """Rule 4: each new call earns a quarter of an early retry."""
        self._budget = min(self._budget + 1, _MAX_BUDGET)

    def try_spend(self) -> bool:
        if self._budget < _CALLS_PER_RETRY:
            return False
        self._budget -= _CALLS_PER_RETRY
        return True
