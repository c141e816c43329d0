"""What calls return."""

import re
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple, Self, TypeAlias

# A name and a token. The write raises ConditionFailedError unless that token holds that name.
Condition: TypeAlias = tuple[str, int]


@dataclass(frozen=True)
class Handle:
    """Whoever has this controls a lease or a transfer ticket, from any client. Keep it secret."""

    token: int
    secret: int = field(repr=False)
    saved: bool = False  # It is a lease's `handle`, for `adopt`.

    def text(self) -> str:
        """The form that `parse`, the command line and the other clients read."""
        return f"{self.token}-{self.secret:016x}" + ("-saved" if self.saved else "")

    @classmethod
    def parse(cls, text: str) -> Self:
        if not (parts := re.fullmatch("([0-9]+)-([0-9a-f]{16})(-saved)?", text)):
            raise ValueError("this is not a handle; one looks like 7-60c70f508a4ffb11")
        return cls(int(parts[1]), int(parts[2], 16), bool(parts[3]))


class Actor(NamedTuple):
    """Who did something. A field is empty or zero if the service does not know it."""

    principal: str = ""
    host: str = ""  # An IP address, or "CALLER via GATEWAY" with the addresses of both.
    time: float = 0  # As time.time() on the sequencer. A holder's or a waiter's is a whole second.


NOBODY = Actor()


@dataclass(frozen=True)
class Holder:
    """What others can see of a lease. It describes the past: never act on `remaining`."""

    token: int
    remaining: float
    limit: int
    in_transfer: bool  # The name is kept for a ticket that nobody has redeemed yet.
    revoked: bool
    value: bytes
    by: Actor = NOBODY
    in_gang: bool = False  # Then the value is the name of the gang's lease.


@dataclass(frozen=True)
class Waiter:
    place: int  # It fences nothing.
    by: Actor


@dataclass(frozen=True)
class NameInfo:
    name: str
    holder_count: int
    waiter_count: int
    holders: list[Holder]  # Oldest first. There may be room for only the first few.
    cordon: str | None = None  # Its reason, which may be empty. A `get` with `after` leaves it out.
    waiters: list[Waiter] = field(default_factory=list)  # From `get` and `waiters`: the first few.


@dataclass(frozen=True)
class Gang:
    """The names that belong to one lease."""

    name: str  # The lease's,
    token: int  # and its token, or zero if it is free.
    ready: int  # How many members are granted, or kept for the gang.
    members: dict[str, int]  # Each one's token, which is zero while the gang waits.


@dataclass(frozen=True)
class Page:
    names: list[NameInfo]  # In byte order. It may be empty without being the last page.
    after: str | None  # Pass it to `list` for the next page, if there is one.


@dataclass(frozen=True)
class Validity:
    current: bool
    remaining: float

    def __bool__(self) -> bool:
        return self.current


@dataclass(frozen=True)
class Revocation:
    holders: int  # How many can no longer renew.
    remaining: float  # Until the last of them has expired.


@dataclass(frozen=True)
class CordonState:
    changed: bool  # Otherwise the name was as asked already.
    holders: int  # That the name has now.


class ChangeKind(IntEnum):
    GRANTED = 0  # The token is a new lease. If it was redeemed, it replaces the ticket.
    TRANSFERRED = 1  # The token is a new ticket, which replaces the lease.
    REVOKED = 2  # It stays until it is released or expires.
    RELEASED = 3
    EXPIRED = 4
    UPDATED = 5  # The lease has a new value, or was adopted and kept its token.
    CORDONED = 6  # The value is the reason, and the token names the cordon. It is no holder.
    UNCORDONED = 7


@dataclass(frozen=True)
class Change:
    """A change to a name's holders. Renewals and waiters make none."""

    revision: int
    kind: ChangeKind
    name: str
    token: int
    replaces: int  # Or zero.
    value: bytes  # Only if the token is new or updated.
    by: Actor = NOBODY  # Whoever made the change, or the holder of a lease that expired.
    in_gang: bool = False


@dataclass(frozen=True)
class Snapshot:
    """The held names as they were at one revision. A watch after it goes on from there."""

    revision: int
    names: list[NameInfo]  # In byte order.


@dataclass(frozen=True)
class MirrorUpdate:
    revision: int  # Of the mirror.
    names: list[str]  # Those that have changed, in byte order.
    everything: bool  # Any name may have changed, and `names` is empty.
