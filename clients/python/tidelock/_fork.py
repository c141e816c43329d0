import contextlib
import mmap
import os
import threading
import time
from collections.abc import Iterator

from .errors import ConfigError

_MADV_WIPEONFORK = 18  # The mmap module has no name for it.


class ForkDetector:
    """A page that the kernel zeroes in a child.

    A process id would not do: a child in a new PID namespace may have its parent's.
    """

    def __init__(self) -> None:
        self._page = mmap.mmap(-1, 1, flags=mmap.MAP_PRIVATE)
        try:
            self._page.madvise(_MADV_WIPEONFORK)
        except OSError:
            raise ConfigError(
                "this kernel lacks MADV_WIPEONFORK, so a fork would go unnoticed; use Linux 4.14+"
            ) from None
        self._page[0] = 1

    @property
    def in_child(self) -> bool:
        return not self._page[0]


# A child would inherit the C library's locks from a lookup, so forks and lookups take turns. One
# that takes longer than this is waiting for a name server, and holds no lock.
_PATIENCE = 0.25
# When each began, by thread. A lock of our own would be lost if a signal handler raised.
_forks: dict[int, float] = {}
_lookups: dict[int, float] = {}


def _any_recent(begun: dict[int, float]) -> bool:
    return any(time.monotonic() < each + _PATIENCE for each in begun.copy().values())


def _before_fork() -> None:
    while True:
        _forks[threading.get_ident()] = time.monotonic()
        if not _any_recent(_lookups):
            return
        time.sleep(0.001)


def _in_child() -> None:
    _forks.clear()
    _lookups.clear()


os.register_at_fork(
    before=_before_fork,
    after_in_parent=lambda: _forks.pop(threading.get_ident(), None),
    after_in_child=_in_child,
)


@contextlib.contextmanager
def looking_up() -> Iterator[None]:
    thread, limit = threading.get_ident(), time.monotonic() + 2 * _PATIENCE
    try:
        _lookups[thread] = time.monotonic()
        while _any_recent(_forks) and time.monotonic() < limit:
            del _lookups[thread]
            time.sleep(0.001)
            _lookups[thread] = time.monotonic()
        yield
    finally:
        _lookups.pop(thread, None)
