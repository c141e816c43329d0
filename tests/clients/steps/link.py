"""The network between one caller and the cluster."""

import collections
import contextlib
import select
import socket
import threading
from collections.abc import Callable, Iterator


class Link:
    """Relays datagrams to one frontend. It translates addresses, so no client finds a way round.

    Datagrams are sealed, so it cannot tell which step one answers. Instead it asks the service,
    before it passes each answer on, whether the step has been executed.
    """

    def __init__(self, frontend: tuple[str, int]) -> None:
        self._frontend = frontend
        self._front, self._stop, self._stopped = self._bound(), *socket.socketpair()
        self._has_run: Callable[[], bool] | None = None
        self.is_cut, self.bytes_sent = False, 0
        self.address = f"127.0.0.1:{self._front.getsockname()[1]}"
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()

    def cut_once(self, has_run: Callable[[], bool]) -> None:
        self._has_run = has_run

    def close(self) -> None:
        self._stop.close()
        self._thread.join()

    @staticmethod
    def _bound() -> socket.socket:
        made = socket.socket(type=socket.SOCK_DGRAM)
        made.bind(("127.0.0.1", 0))
        return made

    @staticmethod
    def _drain(ready: socket.socket) -> Iterator[tuple[bytes, tuple[str, int]]]:
        with contextlib.suppress(BlockingIOError):
            while True:
                yield ready.recvfrom(2000, socket.MSG_DONTWAIT)

    def _carry(self) -> None:
        backs: dict[tuple[str, int], socket.socket] = collections.defaultdict(self._bound)
        while (
            self._stopped
            not in select.select([self._stopped, self._front, *backs.values()], [], [])[0]
        ):
            for request, client in self._drain(self._front):
                if not self.is_cut:
                    self.bytes_sent += backs[client].sendto(request, self._frontend)
            answers = [
                (answer, client)
                for client, back in backs.items()
                for answer, source in self._drain(back)
                if source == self._frontend
            ]
            if answers and self._has_run and self._has_run():
                self._has_run, self.is_cut = None, True
            for answer, client in [] if self.is_cut else answers:
                self._front.sendto(answer, client)
        for each in [self._stopped, self._front, *backs.values()]:
            each.close()
