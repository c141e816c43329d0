"""The network between one caller and the cluster."""

import select
import socket
import threading
from collections.abc import Callable


class Link:
    """Relays datagrams to one frontend. It translates addresses, so no client finds a way round.

    Datagrams are sealed, so it cannot tell which step one answers. Instead it asks the service,
    before it passes each answer on, whether the step has been executed.
    """

    def __init__(self, frontend: tuple[str, int]) -> None:
        self._frontend = frontend
        self._front, self._stop, self._stopped = self._bound(), *socket.socketpair()
        self._has_run: Callable[[], bool] | None = None
        self.is_cut = False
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

    def _carry(self) -> None:
        backs: dict[tuple[str, int], socket.socket] = {}
        clients: dict[socket.socket, tuple[str, int]] = {}
        while True:
            ready = select.select([self._stopped, self._front, *clients], [], [])[0]
            if self._stopped in ready:
                break
            for each in ready:
                datagram, source = each.recvfrom(2000)
                if each is self._front:
                    if source not in backs:
                        backs[source] = self._bound()
                        clients[backs[source]] = source
                    if not self.is_cut:
                        backs[source].sendto(datagram, self._frontend)
                elif source == self._frontend:
                    if self._has_run and self._has_run():
                        self._has_run, self.is_cut = None, True
                    if not self.is_cut:
                        self._front.sendto(datagram, clients[each])
        for each in [self._stopped, self._front, *clients]:
            each.close()
