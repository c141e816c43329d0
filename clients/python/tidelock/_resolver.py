"""Keeps the addresses of some names up to date, so that no call waits for a name server."""

import asyncio
import codecs
import contextlib
import ipaddress
import secrets
import socket
import threading
from collections.abc import Callable

from ._frontend_list import Address, KnownFrontends
from ._stop import Stop
from .errors import ConfigError

LOOKUP_INTERVAL = 10.0
_FIRST_RETRIES_PER_INTERVAL = 16

# The first lookup would import this, on our thread. A child forked then would inherit the lock.
codecs.lookup("idna")


def parse_address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ConfigError(f"the address {text!r} is not a host and a port, such as 10.0.0.20:7405")
    return host.strip("[]"), int(port)


def family_of(address: Address) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address[0] else socket.AF_INET


class Resolver:
    """Use it on the event loop that made it. It calls `on_change` there when `addresses` changes.

    Each name has a thread, so a slow one delays no other. They are daemon threads and not the
    loop's executor, for which the program's exit would wait. A failed lookup leaves the name's last
    addresses in use, so an outage of DNS is no outage of ours.
    """

    def __init__(self, names: KnownFrontends, on_change: Callable[[], None]) -> None:
        self._on_change, self._loop = on_change, asyncio.get_running_loop()
        self._names, self._stopped = names, Stop()
        self._found: dict[Address, list[Address]] = {
            name: [] for name in names.proxies + names.sequencers
        }
        self._problems: dict[Address, str] = {}
        for name in self._found:
            if _is_ip(name[0]):
                self._found[name] = _look_up(name)
                continue
            self._problems[name] = f"no name server has answered for {name[0]!r}"
            threading.Thread(
                target=self._keep_looking_up, args=(name,), name="tidelock-resolver", daemon=True
            ).start()
        self.addresses = self._all()  # Every address of every name. It may be empty.

    def stop(self) -> None:
        self._stopped.set()

    def describe(self) -> str:
        """The names, and why any of them does not resolve."""
        return " or ".join(
            (f"[{host}]:{port}" if ":" in host else f"{host}:{port}")
            + (f" ({problem})" if (problem := self._problems.get((host, port))) else "")
            for host, port in self._found
        )

    def _all(self) -> KnownFrontends:
        return KnownFrontends(
            [each for name in self._names.proxies for each in self._found[name]],
            [each for name in self._names.sequencers for each in self._found[name]],
        )

    def _keep_looking_up(self, name: Address) -> None:
        retry = first_retry = LOOKUP_INTERVAL / _FIRST_RETRIES_PER_INTERVAL
        while not self._loop.is_closed():
            try:
                found, problem = _look_up(name), ""
                delay, retry = LOOKUP_INTERVAL, first_retry
            except (OSError, UnicodeError) as error:
                found, problem = [], f"cannot resolve the host {name[0]!r}: {error}"
                delay, retry = retry, min(2 * retry, LOOKUP_INTERVAL)
            with contextlib.suppress(RuntimeError):  # The loop has been closed meanwhile.
                self._loop.call_soon_threadsafe(self._record, name, found, problem)
            if self._stopped.wait(delay * secrets.SystemRandom().uniform(0.5, 1)):
                return

    def _record(self, name: Address, found: list[Address], problem: str) -> None:
        self._problems[name] = problem
        if found and found != self._found[name] and not self._stopped.is_set:
            self._found[name] = found
            self.addresses = self._all()
            self._on_change()


def _is_ip(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def _look_up(name: Address) -> list[Address]:
    """All the IPv4 addresses or, if there are none, all the IPv6 addresses, in order."""
    entries = socket.getaddrinfo(*name, type=socket.SOCK_DGRAM)
    found = sorted({(str(entry[4][0]), name[1]) for entry in entries})
    return [each for each in found if family_of(each) == socket.AF_INET] or found
