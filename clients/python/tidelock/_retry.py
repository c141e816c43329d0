import random
from collections import deque

_WINDOW = 32
_MIN_FIRST_DELAY = 0.001  # asyncio's timers are no finer.
_MAX_FIRST_DELAY = 0.5
_FAILOVER_DELAY = 0.016  # While a new sequencer may appear at any moment.
_OUTAGE_DELAY = 0.09  # Then a fleet sends about as much as at its peak.

_jitter = random.SystemRandom()  # A fleet must spread out even if its programs seed `random` alike.


class RetryPolicy:
    """Says when to send a call again.

    The first delay is the second highest of the last 32 latencies, so about 6% of calls are sent
    twice, however latency is distributed.
    """

    def __init__(self) -> None:
        self.first = 0.005
        self._samples: deque[float] = deque(maxlen=_WINDOW)

    def later(self, waited: float) -> float:
        delay = max(self.first, min(waited, _FAILOVER_DELAY), min(waited / 4, _OUTAGE_DELAY))
        return delay * _jitter.uniform(0.75, 1.25)

    def when_overloaded(self, waited: float) -> float:
        return self.later(max(waited * 4, _FAILOVER_DELAY))

    def record(self, latency: float, first: float) -> None:
        # A stall catches all the calls in flight. Together they can only double the delay.
        self._samples.append(min(latency, 2 * first))
        falling = sorted(self._samples, reverse=True)
        count = len(falling)
        aim = falling[1] if count >= _WINDOW // 2 else falling[0] * (1 + 1 / count)
        # Heavy loss fills the top of the window with retried calls, but leaves the median alone.
        self.first = max(_MIN_FIRST_DELAY, min(aim, 5 * falling[count // 2], _MAX_FIRST_DELAY))
