import contextlib
import dataclasses
import os
import re
import select
import socket
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import tidelock
from tidelock._config import check

ROOT = Path(__file__).parents[3]
PROTOCOL = (ROOT / "docs/protocol.md").read_text()


def vectors(group: str) -> dict[str, str]:
    """A group of those in docs/protocol.md, by name."""
    found = dict(re.findall(rf"^{group}\.(\w+) += (\S+)", PROTOCOL, re.MULTILINE))
    assert found
    return found


def patient() -> tidelock.Config:
    """The cluster in TIDELOCK_CONFIG, which `make test-clients` starts."""
    return dataclasses.replace(tidelock.Config.load(os.environ["TIDELOCK_CONFIG"]), retry_for=60)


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
        sequencers, config.proxies = check(config).sequencers, []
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
                    elif not self.lose_answers:
                        fronts[sequencers.index(source)].sendto(datagram, client)
            for each in [back, *fronts]:
                each.close()

        threading.Thread(target=carry).start()
        try:
            with tidelock.Client(config) as client:
                eventually(lambda: _registers(client))
                yield client
        finally:
            self._stopped = True


def _registers(client: tidelock.Client) -> bool:
    with contextlib.suppress(tidelock.errors.NotExecutedError, tidelock.errors.UnknownError):
        return client.revoke("nothing").holders == 0
    return False
