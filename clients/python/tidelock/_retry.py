import random
from collections import deque

_WINDOW = 32
_MIN_FIRST_DELAY = 0.001  # asyncio's timers are no finer.
_MAX_FIRST_DELAY = 0.5
_MAX_CAUTION = 0.012
_FAILOVER_DELAY = 0.048  # While a new sequencer may appear at any moment.
_OUTAGE_DELAY = 0.09  # Then a fleet sends about as much as at its peak.

_jitter = random.SystemRandom()  # A fleet must spread out even if its programs seed `random` alike.


class RetryPolicy:
    """Says when to send a call again.

    The first delay is the second highest of the last 32 latencies, so about 6% of calls are sent
    twice, however latency is distributed.
    """

    def __init__(self) -> None:
        self._usual = 0.005
        # After a very late answer, and until the next, so that a fleet stops adding to a queue.
        self._caution = 0.0
        self._samples: deque[float] = deque(maxlen=_WINDOW)

    @property
    def first(self) -> float:
        return max(self._usual, self._caution)

    def later(self, waited: float) -> float:
        delay = max(self._usual, min(waited * 3, _FAILOVER_DELAY), min(waited / 4, _OUTAGE_DELAY))
        return delay * _jitter.uniform(0.75, 1.25)

    def when_overloaded(self, waited: float) -> float:
        return self.later(max(waited * 4, _FAILOVER_DELAY))

    def record(self, latency: float, first: float) -> None:
        # An answer so late was not merely lost once: there is a queue somewhere.
        self._caution = min(latency, _MAX_CAUTION) if latency > 4 * self._usual else 0.0
        # A stall catches all the calls in flight. Together they can only double the delay.
        self._samples.append(min(latency, 2 * first))
        falling = sorted(self._samples, reverse=True)
        count = len(falling)
        aim = falling[1] if count >= _WINDOW // 2 else falling[0] * (1 + 1 / count)
        # Heavy loss or a stall fills the top of the window, but leaves the median alone.
        self._usual = max(_MIN_FIRST_DELAY, min(aim, 2 * falling[count // 2], _MAX_FIRST_DELAY))
