"""When leases are renewed automatically. See "Renewing together" in docs/protocol.md."""

import contextlib
import secrets
from collections.abc import Iterator
from dataclasses import dataclass, field

# A client with more leases uses several grids, so that its renewals never come in a large burst.
_MAX_LEASES = 64


@dataclass
class RenewalGrid:
    """Rounds renewal times down to regular instants, so that a client's renewals share datagrams.

    Each grid has a random phase, so the renewals of a fleet stay spread out.
    """

    phase: float = field(default_factory=lambda: secrets.SystemRandom().uniform(0, 1e6))
    leases: int = 0

    def renewal_time(self, safe_until: float, ttl: float) -> float:
        # Two steps are just under the time from one renewal until the next is needed, so only a
        # lease's first renewal is much earlier than that. The millisecond offsets the one in
        # `believe_until`, which would make that time less than two steps for the shortest TTLs.
        latest, step = safe_until + 0.001 - ttl * 2 / 3, ttl * 0.16
        return latest - (latest + self.phase) % step


class RenewalGrids:
    """Assigns a client's leases to grids."""

    def __init__(self) -> None:
        self._newest = RenewalGrid()

    @contextlib.contextmanager
    def join(self) -> Iterator[RenewalGrid]:
        if self._newest.leases == _MAX_LEASES:
            self._newest = RenewalGrid()
        grid = self._newest
        grid.leases += 1
        try:
            yield grid
        finally:
            grid.leases -= 1
