import random
from collections import deque

# These are as in src/client/retry_policy.cc, which says why.
_WINDOW = 32
_MIN_FIRST_DELAY = 0.001  # asyncio's timers are no finer.
_MAX_FIRST_DELAY = 0.5
_ALWAYS_AFFORDABLE, _MAX_CAUTION = 0.012, 1.0
_SHORT_OUTAGE, _LONGEST_DELAY = 0.048, 0.384
_PAUSE_AFTER = 0.016  # Mere loss seldom makes a call wait this long.

_jitter = random.SystemRandom()  # A fleet must spread out even if its programs seed `random` alike.


def jittered(delay: float) -> float:
    return delay * _jitter.uniform(0.75, 1.25)


class RetryPolicy:
    """Says when to send a call again.

    The usual first delay is the second highest of the last 32 latencies, so about 6% of calls are
    sent twice, however latency is distributed. A call has waited `in_silence` if no sequencer has
    said anything at all since it began.
    """

    def __init__(self) -> None:
        self._usual = 0.005
        # The time to allow for a queue, while answers are very late. One prompt answer ends it.
        self._caution = 0.0
        self._samples: deque[float] = deque(maxlen=_WINDOW)
        # Whether each was very late although its last copy was answered promptly.
        self._lost_often: deque[bool] = deque(maxlen=_WINDOW)

    @property
    def first(self) -> float:
        return max(self._usual, self._caution)

    def _patience(self, waited: float, in_silence: bool) -> float:
        # A sequencer that can hear us will announce it if it takes over, and until then we are
        # probably in a queue. But if none can, or if much is being lost, only asking will help.
        lossy = sum(self._lost_often) >= 2
        return min(waited / 6 if in_silence or lossy else waited, _LONGEST_DELAY)

    def later(self, waited: float, in_silence: bool) -> float:
        return max(self.first, min(waited * 3, _SHORT_OUTAGE), self._patience(waited, in_silence))

    def when_overloaded(self, waited: float) -> float:
        return self.later(max(waited, _SHORT_OUTAGE), in_silence=False)

    def pause(self, waited: float, in_silence: bool) -> float:
        """How long to be silent after sending, given the oldest call's wait. Normally zero."""
        patience = self._patience(waited - _PAUSE_AFTER, in_silence)
        return max(patience * 2 / 3, (self._caution - _PAUSE_AFTER) * 3 / 4, 0)

    def record(self, latency: float, last_try: float, first: float) -> None:
        """Takes the times to an answer from the first and last copies, and its first delay."""
        # An answer so late was not merely lost once: there is a queue somewhere. But if it came
        # right after a retry, the earlier copies were probably lost, and waiting would starve us.
        caution = min(latency * 3 / 2, max(8 * last_try, _ALWAYS_AFFORDABLE), _MAX_CAUTION)
        very_late = latency > 4 * self._usual
        self._caution = caution if very_late else 0.0
        self._lost_often.append(very_late and last_try <= min(self._usual, _ALWAYS_AFFORDABLE))
        # A stall catches all the calls in flight. Together they can only double the delay.
        self._samples.append(min(latency, 2 * min(first, self._usual)))
        falling = sorted(self._samples, reverse=True)
        count = len(falling)
        aim = falling[1] if count >= _WINDOW // 2 else falling[0] * (1 + 1 / count)
        # Heavy loss or a stall fills the top of the window, but leaves the median alone.
        self._usual = max(_MIN_FIRST_DELAY, min(aim, 2 * falling[count // 2], _MAX_FIRST_DELAY))
