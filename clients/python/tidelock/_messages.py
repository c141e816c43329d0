"""The messages of docs/protocol.md. The order of their fields is the wire format."""

import re
import secrets
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Self

from ._codec import Opaque, message

# What callers see.


@dataclass(frozen=True)
class Handle:
    """Whoever has this controls a lease or a transfer ticket, from any client. Keep it secret."""

    token: int
    secret: Opaque = field(repr=False)

    def text(self) -> str:
        """The form that `parse`, the command line and the other clients read."""
        return f"{self.token}-{self.secret:016x}"

    @classmethod
    def parse(cls, text: str) -> Self:
        if not (parts := re.fullmatch("([0-9]+)-([0-9a-f]{16})", text)):
            raise ValueError("this is not a handle; one looks like 7-60c70f508a4ffb11")
        return cls(int(parts[1]), Opaque(int(parts[2], 16)))


@dataclass(frozen=True)
class Holder:
    """What others can see of a lease. It describes the past: never act on `remaining`."""

    token: int
    remaining: float
    limit: int
    in_transfer: bool  # The name is kept for a ticket that nobody has redeemed yet.
    revoked: bool
    value: bytes


@message(11)
class NameInfo:
    name: str
    holder_count: int
    waiter_count: int
    holders: list[Holder]  # Oldest first. There may be room for only the first few.


@message(12)
class Page:
    names: list[NameInfo]  # In byte order. It may be empty without being the last page.
    after: str | None  # Pass it to `list` for the next page, if there is one.


@message(13)
class Validity:
    current: bool
    remaining: float

    def __bool__(self) -> bool:
        return self.current


@message(7)
class Revocation:
    holders: int  # How many can no longer renew.
    remaining: float  # Until the last of them has expired.


class ChangeKind(IntEnum):
    GRANTED = 0  # The token is a new lease. If it was redeemed, it replaces the ticket.
    TRANSFERRED = 1  # The token is a new ticket, which replaces the lease.
    REVOKED = 2  # It stays until it is released or expires.
    RELEASED = 3
    EXPIRED = 4


@dataclass(frozen=True)
class Change:
    """A change to a name's holders. Renewals and waiters make none."""

    revision: int
    kind: ChangeKind
    name: str
    token: int
    replaces: int  # Or zero.
    value: bytes  # Only if the token is new.


# Operations.


@dataclass(frozen=True)
class Terms:
    ttl: float
    limit: int
    value: bytes


@dataclass(frozen=True)
class Member:
    name: str
    secret: Opaque


@message(0)
class Renew:
    lease: Handle
    ttl: float


@message(1)
class Acquire:
    name: str
    secret: Opaque
    terms: Terms
    wait: float


@message(2)
class AcquireAll:
    members: list[Member]
    terms: Terms


@message(3)
class Confirm:
    place: Handle


@message(4)
class Release:
    handle: Handle


@message(5)
class Transfer:
    lease: Handle
    ticket_secret: Opaque


@message(6)
class Redeem:
    ticket: Handle
    secret: Opaque
    ttl: float
    value: bytes


@message(7)
class Revoke:
    name: str
    token: int | None


@message(8)
class Resolve: ...


Operation = Renew | Acquire | AcquireAll | Confirm | Release | Transfer | Redeem | Revoke | Resolve

# Requests.


@message(0)
class Write:
    client: int
    number: int
    acknowledged: int
    operation: Operation


@message(1)
class Register:
    nonce: Opaque


@message(2)
class Goodbye:
    client: int


@message(3)
class Get:
    name: str
    after: int = 0


@message(4)
class List:
    prefix: str
    after: str


@message(5)
class Validate:
    name: str
    token: int


@message(7)
class Watch:
    prefix: str
    after: int | None


@message(8)
class RegisterHolder:
    nonce: Opaque
    handle: Handle


Request = Write | Register | Goodbye | Get | List | Validate | Watch | RegisterHolder

# Results, and the notice.


@message(0)
class Renewed:
    ttl: float


@message(1)
class Granted:
    token: int
    ttl: float


@message(2)
class GrantedAll:
    tokens: list[int]
    ttl: float


@message(3)
class Queued:
    place: int
    ahead: int


@message(4)
class Busy:
    info: NameInfo


@message(5)
class Released: ...


@message(6)
class Transferred:
    ticket: int


@message(8)
class NotExecuted: ...


@message(9)
class Registered:
    client: int
    idle_limit: float


@message(10)
class Farewell: ...


Reason = IntEnum(
    "Reason",
    "INVALID GONE REVOKED FULL DENIED TOO_MANY_IN_FLIGHT ACKNOWLEDGED UNKNOWN_CLIENT",
    start=0,
)


@message(14)
class Failed:
    reason: Reason
    message: str


@message(17)
class Changes:
    changes: list[Change]
    through: int
    more: bool


@message(18)
class HistoryGone:
    earliest: int
    newest: int


Won = Granted | GrantedAll | Queued | Transferred
Done = Renewed | Released | Revocation | Registered | Farewell
Read = NameInfo | Page | Validity | Changes
Result = Won | Done | Read | Busy | NotExecuted | Failed | HistoryGone


@message(0)
class YourTurn:
    place: int


def new_secret() -> Opaque:
    return Opaque(secrets.randbits(64))


def handle_used_by(operation: Operation) -> Handle | None:
    match operation:
        case Renew(handle) | Release(handle) | Transfer(handle) | Redeem(handle):
            return handle
    return None


def handles_won(operation: Operation, result: Result) -> list[Handle]:
    """Joins an operation's secrets to its result's tokens: the leases, the place or the ticket."""
    match operation, result:
        case (
            (Acquire(secret=secret), Granted(token) | Queued(token))
            | (Redeem(secret=secret) | Confirm(Handle(secret=secret)), Granted(token))
            | (Transfer(ticket_secret=secret), Transferred(token))
        ):
            return [Handle(token, secret)]
        case AcquireAll(members), GrantedAll(tokens):
            return [Handle(t, m.secret) for t, m in zip(tokens, members, strict=True)]
    return []
