import asyncio
import contextlib
import dataclasses
import math
import os
import re
import select
import socket
import threading
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import Any

import tidelock
from tidelock import AsyncLease, now
from tidelock._holding import Holding

ROOT = Path(__file__).parents[3]
PROTOCOL = (ROOT / "docs/internals/protocol.md").read_text()
_SILENCE = tidelock.errors.NotExecutedError, tidelock.errors.UnknownError


def vectors(group: str) -> dict[str, str]:
    """A group of those in docs/internals/protocol.md, by name."""
    found = dict(re.findall(rf"^{group}\.(\w+) += (\S+)", PROTOCOL, re.MULTILINE))
    assert found
    return found


def patient() -> tidelock.Config:
    """The cluster in TIDELOCK_CONFIG, which `make test-clients` starts."""
    return dataclasses.replace(tidelock.Config.load(os.environ["TIDELOCK_CONFIG"]), retry_for=60)


def address_of(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def eventually(holds: Callable[[], object]) -> None:
    limit = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < limit
        time.sleep(0.005)


class Relay:
    """Stands between one client and the sequencers, and can lose either direction.

    It translates addresses, so the client follows no route past it.
    """

    def __init__(self) -> None:
        self.lose_requests = self.lose_answers = self._stopped = False
        self.requests = 0

    @contextlib.contextmanager
    def carrying(self, config: tidelock.Config) -> Iterator[tidelock.Client]:
        """Gives a client that has registered."""
        with self.between(config), tidelock.Client(config) as client:
            eventually(lambda: _registers(client))
            yield client

    @contextlib.asynccontextmanager
    async def carrying_async(self, config: tidelock.Config) -> AsyncIterator[tidelock.AsyncClient]:
        with self.between(config):
            async with tidelock.AsyncClient(config) as client:
                async with asyncio.timeout(60):
                    while True:
                        with contextlib.suppress(*_SILENCE):
                            await client.revoke("nothing")
                            break
                yield client

    @contextlib.contextmanager
    def between(self, config: tidelock.Config) -> Iterator[None]:
        sequencers, config.proxies = list(map(address_of, config.sequencers)), []
        back, *fronts = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(1 + len(sequencers)))
        for front in fronts:
            front.bind(("127.0.0.1", 0))
        config.sequencers = [f"127.0.0.1:{front.getsockname()[1]}" for front in fronts]

        def carry() -> None:
            while not self._stopped:
                for ready in select.select([back, *fronts], [], [], 0.05)[0]:
                    datagram, source = ready.recvfrom(2000)
                    if ready is not back:
                        client, self.requests = source, self.requests + 1
                        if not self.lose_requests:
                            back.sendto(datagram, sequencers[fronts.index(ready)])
                    # Any other source is answering the port's last owner.
                    elif not self.lose_answers and source in sequencers:
                        fronts[sequencers.index(source)].sendto(datagram, client)
            for each in [back, *fronts]:
                each.close()

        threading.Thread(target=carry).start()
        try:
            yield
        finally:
            self._stopped = True


def _registers(client: tidelock.Client) -> bool:
    with contextlib.suppress(*_SILENCE):
        return client.revoke("nothing").holders == 0
    return False


class _Doctored:
    """A native lease whose belief ends when a test says, until a real renewal moves it on."""

    def __init__(self, lease: AsyncLease) -> None:
        self._real, self._lease = lease._native, weakref.ref(lease)
        self._until = self._real_until = self._real.safe_until()
        self._held_since, self._was_in_doubt = self._real.held_since(), False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._real, name)

    def end_at(self, until: float) -> None:
        self.held_since()
        self._until, self._real_until = until, self._real.safe_until()
        self.held_since()

    def held_since(self) -> float:
        in_doubt = self.standing() != 0
        if self._was_in_doubt and not in_doubt:
            self._held_since = now()
        self._was_in_doubt = in_doubt
        return math.inf if in_doubt else self._held_since

    def safe_until(self) -> float:
        real = self._real.safe_until()
        return real if real > self._real_until else self._until

    def standing(self) -> int:
        held, in_doubt, lapsed, lost, _ = range(5)
        lease, left = self._lease(), self.safe_until() - now()
        assert lease
        if (real := self._real.standing()) >= lost:
            return real
        return lapsed if left <= 0 else in_doubt if left <= lease._ttl / 4 else real or held


def believe_until(lease: AsyncLease, until: float) -> None:
    """Moves the end of the belief, as an outage or a late answer would, without the wait."""
    native: Any = lease._native
    if not isinstance(native, _Doctored):
        lease._native = native = _Doctored(lease)  # type: ignore[assignment]
    native.end_at(until)
    lease._promised = min(lease._promised, until)


# So that a test can write `lease._until = now()`.
AsyncLease._until = vars(Holding)["_until"].setter(believe_until)
