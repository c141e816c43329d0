"""What calls on records take and return."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, Self, TypeAlias

Data: TypeAlias = str | bytes  # A key or a value. Text stands for its UTF-8.
Puts: TypeAlias = Mapping[str, Data] | Mapping[bytes, Data] | Iterable[tuple[Data, Data]]


def to_bytes(data: Data) -> bytes:
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))


@dataclass(frozen=True)
class Record:
    """Its revisions are fencing tokens: they rise with every commit, but not in steps of one."""

    key: bytes  # 1 to 1,024 bytes.
    value: bytes  # Up to 65,536 bytes.
    revision: int
    created: int  # The revision of its first put.
    version: int  # How many puts it has had since then.

    @property
    def deleted(self) -> bool:
        """Only a watch gives these. They have a key and a revision, and nothing else."""
        return self.version == 0


@dataclass(frozen=True)
class Records:
    records: list[Record]  # In the byte order of their keys.
    revision: int  # All are as of this. Watch after it to miss nothing.
    more: bool  # The limit has left some out.


@dataclass(frozen=True)
class Committed:
    revision: int  # The commit's; or the space's, if it changed nothing.
    deleted: int


@dataclass(frozen=True)
class Keys:
    """One key, or a range. Make it with one of the three methods."""

    _kind: int  # A tidelock_keys_kind.
    _key: Data
    _end: Data = b""

    @classmethod
    def only(cls, key: Data) -> Self:
        return cls(0, key)

    @classmethod
    def prefix(cls, prefix: Data) -> Self:
        return cls(1, prefix)

    @classmethod
    def between(cls, start: Data, end: Data) -> Self:
        """It leaves `end` out. An empty one is above all keys."""
        return cls(2, start, end)

    def _native(self) -> tuple[int, bytes, bytes]:
        return self._kind, to_bytes(self._key), to_bytes(self._end)


class Guard(NamedTuple):
    """It holds if the key or the Keys have that many `records`, and none changed after `revision`.

    By default that is one record, or none if `revision` is 0.
    """

    keys: Data | Keys
    revision: int
    records: int | None = None
