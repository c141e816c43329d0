import mmap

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
