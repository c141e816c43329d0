"""Times that this process sets, and that other processes on the machine can read."""

import itertools
import os
from typing import NamedTuple

from . import _native
from ._fork import ForkDetector

_WORDS = 1 << 16  # In a segment. A time takes two: its nanoseconds, and its owner's serial number.
_FOR_EVER = 2**63 - 1


class Address(NamedTuple):
    segment: int
    word: int
    serial: int

    def read(self) -> float | None:
        """For any process. None once the time has been closed."""
        nanoseconds = _native.read_time(*self)
        return None if nanoseconds is None else nanoseconds / 1e9

    def is_of_this_process(self) -> bool:
        return any(each.id == self.segment and not each.fork.in_child for each in _segments)


class _Segment:
    """It takes no lock, since a finalizer may close a time between any two lines."""

    def __init__(self) -> None:
        self.fork = ForkDetector()
        self.id, memory = _native.new_segment(8 * _WORDS)
        self.words = memory.cast("q")
        self.serials = itertools.count(1 + int.from_bytes(os.urandom(7)))
        self.vacated: list[int] = []
        self._unused = iter(range(0, _WORDS, 2))

    def take(self) -> int | None:
        if self.fork.in_child:
            return None
        try:
            return self.vacated.pop()
        except IndexError:
            return next(self._unused, None)


_segments: list[_Segment] = []


def _take_slot() -> tuple[_Segment, int]:
    while True:
        for segment in _segments:
            if (word := segment.take()) is not None:
                return segment, word
        _segments.append(_Segment())


class SharedTime:
    """It begins in the distant past, or else follows a lease's `safe_until`.

    The C++ client's thread writes that, so it needs neither the loop nor the interpreter's lock.
    """

    _is_open = False

    def __init__(self, lease: _native.Lease | None = None) -> None:
        self._segment, word = _take_slot()
        self.address = Address(self._segment.id, word, next(self._segment.serials))
        self._segment.words[word] = -_FOR_EVER
        self._segment.words[word + 1] = self.address.serial
        self._lease, self._is_open = lease, True
        if lease:
            lease.publish(self._segment.words[word : word + 1])

    def set_to_infinity(self) -> None:
        if self._take_control():
            self._segment.words[self.address.word] = _FOR_EVER

    def close(self) -> None:
        if self._take_control():
            self._is_open = False
            self._segment.words[self.address.word + 1] = 0
            self._segment.vacated.append(self.address.word)

    __del__ = close

    def _take_control(self) -> bool:
        """A forked child shares the memory, and must leave it to its parent."""
        if not self._is_open or self._segment.fork.in_child:
            return False
        if self._lease:
            self._lease.publish(None)
            self._lease = None
        return True
