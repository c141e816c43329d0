import time

# A dispatcher counts in whole nanoseconds, so that its times are exactly those of C++ and Go.
MICROSECOND, MILLISECOND, SECOND, NEVER = 1_000, 1_000_000, 1_000_000_000, 2**63


def now() -> float:
    """The clock of beliefs: CLOCK_MONOTONIC_RAW plus the time that the machine was suspended.

    Unlike time.monotonic it is not slewed by NTP, and it counts a suspension, as leases do.
    """
    # CLOCK_BOOTTIME and CLOCK_MONOTONIC are slewed alike, so they differ by just that time. A pause
    # between the two would be measured with the slew, so a slow reading is repeated.
    while True:
        raw = time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        awake = time.clock_gettime(time.CLOCK_MONOTONIC)
        suspended = time.clock_gettime(time.CLOCK_BOOTTIME) - awake
        if time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - raw <= 0.001:
            return raw + suspended


def believe_until(first_sent: float, ttl: float) -> float:
    """Ends before the service's count does, if the clocks differ by under 1% and a millisecond."""
    return first_sent + ttl - (ttl / 100 + 0.001)
