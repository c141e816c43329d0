import time


def now() -> float:
    """The clock of beliefs. Unlike time.monotonic it counts a suspension, as leases do."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def believe_until(first_sent: float, ttl: float) -> float:
    """Ends before the service's count does, if the clocks differ by under 1% and a millisecond."""
    return first_sent + ttl - (ttl / 100 + 0.001)
