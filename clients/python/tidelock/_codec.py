"""Every message's encoding follows from its annotations: see docs/protocol.md.

A float is a time, in seconds here and in milliseconds on the wire.
"""

import contextlib
import dataclasses
import enum
from collections.abc import Callable, Iterator
from types import NoneType
from typing import Any, NewType, TypeVar, dataclass_transform, get_args, get_origin

T = TypeVar("T")
Opaque = NewType("Opaque", int)  # 64 bits that look random.

_tags: dict[type, int] = {}


@dataclass_transform(frozen_default=True)
def message(tag: int) -> Callable[[type[T]], type[T]]:
    """Makes a record that is number `tag` among its alternatives."""

    def define(cls: type[T]) -> type[T]:
        _tags[cls] = tag
        return dataclasses.dataclass(frozen=True)(cls)

    return define


def encode(value: object) -> bytes:
    return _varint(_tags[type(value)]) + _put(type(value), value)


def decode(union: Any, data: bytes) -> Any:
    """Returns None unless `data` is exactly one message of the union."""
    reader = Reader(data)
    with contextlib.suppress(ValueError):
        value = reader.alternative(union)
        return None if reader.rest else value
    return None


def decode_each(union: Any, data: bytes) -> Iterator[Any]:
    """Reads a concatenation, up to the first message that is malformed."""
    reader = Reader(data)
    with contextlib.suppress(ValueError):
        while reader.rest:
            yield reader.alternative(union)


def _varint(value: int) -> bytes:
    if not 0 <= value < 2**64:
        raise ValueError(f"{value} is negative or too large")
    out = bytearray()
    while value >= 0x80:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*out, value])


def _put(kind: Any, value: Any) -> bytes:
    parts = get_args(kind)
    if kind is Opaque:
        return int(value).to_bytes(8, "little")
    if kind is float:
        return _varint(round(value * 1000))
    if kind is str:
        return _put(bytes, value.encode())
    if kind is bytes:
        return b"".join((_varint(len(value)), value))
    if get_origin(kind) is list:
        return _varint(len(value)) + b"".join(_put(parts[0], element) for element in value)
    if NoneType in parts:
        return b"\0" if value is None else b"\1" + _put(parts[0], value)
    if parts:
        return encode(value)
    if dataclasses.is_dataclass(kind):
        return b"".join(_put(f.type, getattr(value, f.name)) for f in dataclasses.fields(kind))
    return _varint(value)


class Reader:
    """Its methods raise ValueError at anything malformed."""

    def __init__(self, data: bytes) -> None:
        self.rest = data

    def take(self, size: int) -> bytes:
        if size > len(self.rest):
            raise ValueError("cut short")
        taken, self.rest = self.rest[:size], self.rest[size:]
        return taken

    def varint(self, highest: int = 2**64 - 1) -> int:
        value = 0
        for shift in range(0, 64, 7):
            [byte] = self.take(1)
            value |= (byte & 0x7F) << shift
            if value > highest or (byte == 0 and shift > 0):
                break
            if byte < 0x80:
                return value
        raise ValueError("padded, or out of range")

    def alternative(self, union: Any) -> Any:
        tag = self.varint()
        for kind in get_args(union) or [union]:
            if _tags[kind] == tag:
                return self.get(kind)
        raise ValueError("no such alternative")

    def get(self, kind: Any) -> Any:
        parts = get_args(kind)
        if kind is int:
            return self.varint()
        if kind is bool:
            return self.varint(1) == 1
        if kind is Opaque:
            return int.from_bytes(self.take(8), "little")
        if kind is float:
            return self.varint() / 1000
        if kind is str:
            return self.get(bytes).decode(errors="replace")
        if kind is bytes:
            return self.take(self.varint())
        if get_origin(kind) is list:
            return [self.get(parts[0]) for _ in range(self.varint(len(self.rest)))]
        if NoneType in parts:
            return self.get(parts[0]) if self.get(bool) else None
        if parts:
            return self.alternative(kind)
        if issubclass(kind, enum.Enum):
            return kind(self.varint())
        return kind(*[self.get(field.type) for field in dataclasses.fields(kind)])
