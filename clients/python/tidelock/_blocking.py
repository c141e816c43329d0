"""The client for threads and greenlets. Each method is documented in the asyncio client."""

import contextlib
import math
import os
import sys
import threading
from collections.abc import Callable, Iterable
from typing import Self, TypeVar

from . import _native, _results, _waiting, errors
from ._blocking_space import Space
from ._config import Config
from ._holding import Holding, Standing
from ._mirror import MirrorBase
from ._native import Call, now
from ._session import NEWEST, Bookmark, Lookout, Session, gang
from ._session import finish as _finish
from ._values import (
    Change,
    Condition,
    CordonState,
    Gang,
    Handle,
    Holder,
    MirrorUpdate,
    NameInfo,
    Page,
    Revocation,
    Validity,
)

T = TypeVar("T")


class Lease(Holding):
    """A name that was granted. Any thread may use it. If you drop it, it is no longer renewed.

    `with` releases it at the end, and raises InDoubtError if it was by then no longer safe. Nothing
    can interrupt the block, so check `safe` before each step that needs the lease. A lease has one
    block at a time, and a block does not begin unless the lease is safe.
    """

    _given_up_by: int | None = None  # A thread.
    _left_block = _unsafe_when_given_up = False

    def __init__(self, session: Session, native: _native.Lease) -> None:
        super().__init__(session, native)
        # A token for each release, transfer or hand-off under way. A block's end overtakes none.
        self._disposals = set[object]()

    def wait_for_doubt(self, timeout: float | None = None) -> bool:
        """True as soon as it is anything but HELD, or its client is closed; False at `timeout`."""
        if self.standing is not Standing.HELD:
            return True
        call = self._native.await_doubt()
        try:
            return _waiting.wait(call, math.inf if timeout is None else max(timeout, 0))
        finally:
            call.free()

    def renew(self, ttl: float = 0) -> None:
        _finish(self._session.start(self._native.renew, ttl), _results.nothing)

    def release(self) -> None:
        self._dispose(self._start_release, _results.nothing)

    def transfer(self) -> Handle:
        return self._dispose(self._start_transfer, _results.ticket)

    def hand_off(self) -> None:
        self._dispose(self._start_hand_off, _results.nothing)

    def _dispose(self, start: Callable[[], Call], read: Callable[[Call], T]) -> T:
        token = object()
        try:
            self._disposals.add(token)
            self._give_up()
            result = _finish(start(), read)
            self._disposed_of = True
            return result
        except BaseException as error:
            self._note_failure(start, error)
            raise
        finally:
            self._disposals.discard(token)
            if self._left_block and self._needs_release() and not self._disposals:
                self._give_back()

    def set_value(self, value: bytes, *, if_held: Condition | None = None) -> None:
        _finish(self._start_set_value(value, if_held), _results.nothing)

    def acquire_gang(
        self, names: Iterable[str], *, wait: float = 0, if_held: Condition | None = None
    ) -> Gang:
        return _finish(self._start_gang(names, wait, if_held), _results.gang)

    def detach(self) -> Handle:
        self._session.require_same_process()
        self._note_giving_up()
        return self._detach()

    def _give_up(self) -> None:
        self._require_attached()
        self._note_giving_up()
        self._hand_over()

    def _note_giving_up(self) -> None:
        if self._given_up_by is None:
            self._given_up_by, self._unsafe_when_given_up = threading.get_ident(), not self.safe

    def __enter__(self) -> Self:
        self._claim_block()
        if not self.safe:
            self._leave_block()
            raise self._in_doubt()
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        outlasted = self._unsafe_when_given_up or self.standing in (Standing.LAPSED, Standing.LOST)
        taken_away = self._given_up_by not in (None, threading.get_ident())
        self._leave_block()
        if kind is None and (taken_away or outlasted):
            raise self._in_doubt()

    def _leave_block(self) -> None:
        self._in_block, self._left_block = False, True
        if not self._disposals and self._needs_release():
            with contextlib.suppress(errors.Error):  # Then it goes on, or the lease expires.
                self.release()


class Watch(Bookmark):
    """Gives each change once, in order, through any failover. Use it from one thread at a time."""

    def next(self, wait: float = math.inf) -> list[Change]:
        until = now() + wait
        while True:
            changes, through = _finish(self._start_read(until), _results.changes)
            is_over = bool(changes) or now() >= until
            self.revision = through
            if is_over:
                return changes


class Mirror(MirrorBase):
    def next(self, after: int, wait: float = math.inf) -> MirrorUpdate:
        until = now() + wait
        while True:
            update = _finish(self._start_next(after, until), _results.mirror_update)
            if update.names or update.everything or now() >= until:
                return update

    def sync(self) -> int:
        return _finish(self._session.start(self._native.sync), _results.revision)


class Observation(Lookout):
    """Says who leads. That is news of the past: only `safe` is a reason to act as the leader."""

    def next(self, wait: float = math.inf) -> Holder | None:
        until = now() + wait
        while True:
            leader = _finish(self._start_read(until), _results.leader)
            if self._is_news(leader) or now() >= until:
                return leader


class Client:
    """AsyncClient's methods, but blocking. One is enough for a process: any thread may use it."""

    def __init__(self, config: Config | str | os.PathLike[str] | None = None) -> None:
        self._session = Session(config)
        self._start, self._native = self._session.start, self._session.native

    def close(self) -> None:
        if not (self._session.fork.in_child or sys.is_finalizing()):
            self._session.closing = True
            with contextlib.suppress(errors.NotExecutedError):  # It is closed already.
                _finish(self._start(self._native.close), _results.nothing)
            self._session.free()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _lease(self, call: Call, index: int = 0) -> Lease:
        return Lease(self._session, call.take_lease(index))

    def acquire(
        self,
        name: str,
        *,
        ttl: float = 10,
        wait: float = 0,
        limit: int = 1,
        value: bytes = b"",
        auto_renew: bool = True,
        if_held: Condition | None = None,
    ) -> Lease:
        wait, at_most = self._session.split_wait(wait)
        call = self._start(self._native.acquire, name, ttl, wait, limit, value, auto_renew, if_held)
        return _finish(call, self._lease, at_most)

    def acquire_all(
        self,
        names: Iterable[str],
        *,
        count: int | None = None,
        ttl: float = 10,
        limit: int = 1,
        value: bytes = b"",
        auto_renew: bool = True,
        if_held: Condition | None = None,
    ) -> list[Lease]:
        members = gang(names)
        terms = ttl, 0, limit, value, auto_renew, if_held
        if count is None:
            call = self._start(self._native.acquire_all, members, *terms)
        else:
            call = self._start(self._native.acquire_some, (members, count), *terms)
        indexes = range(count or len(members))
        return _finish(call, lambda won: [self._lease(won, i) for i in indexes])

    def redeem(
        self,
        ticket: Handle,
        *,
        ttl: float = 10,
        value: bytes = b"",
        auto_renew: bool = True,
        if_held: Condition | None = None,
    ) -> Lease:
        call = self._start(self._native.redeem, ticket, ttl, 0, 1, value, auto_renew, if_held)
        return _finish(call, self._lease)

    def adopt(
        self, saved: Handle, *, auto_renew: bool = True, if_held: Condition | None = None
    ) -> Lease:
        call = self._start(self._native.adopt, saved, 0, 0, 1, b"", auto_renew, if_held)
        return _finish(call, self._lease)

    def preempt(
        self,
        name: str,
        token: int | None = None,
        *,
        ttl: float = 10,
        wait: float = math.inf,
        limit: int = 1,
        value: bytes = b"",
        auto_renew: bool = True,
        if_held: Condition | None = None,
    ) -> Lease:
        call = self._start(
            self._native.preempt, (name, token), ttl, wait, limit, value, auto_renew, if_held
        )
        return _finish(call, self._lease)

    def campaign(
        self, name: str, *, ttl: float = 10, wait: float = math.inf, value: bytes = b""
    ) -> Lease:
        return self.acquire(name, ttl=ttl, wait=wait, value=value)

    def observe(self, name: str, *, interval: float = 0.1) -> Observation:
        return Observation(self._session, name, interval)

    def get(self, name: str, after: int = 0) -> NameInfo:
        return _finish(self._start(self._native.get, name, after), _results.name_info)

    def acquire_gang(
        self,
        lease: Handle,
        names: Iterable[str],
        *,
        wait: float = 0,
        if_held: Condition | None = None,
    ) -> Gang:
        return _finish(
            self._start(self._native.acquire_gang, lease, gang(names), wait, if_held), _results.gang
        )

    def gang(self, name: str) -> Gang:
        return _finish(self._start(self._native.gang, name), _results.gang)

    def waiters(self, name: str, after: int = 0) -> NameInfo:
        return _finish(self._start(self._native.waiters, name, after), _results.name_info)

    def list(self, prefix: str = "", after: str = "") -> Page:
        return _finish(self._start(self._native.list, prefix, after), _results.page)

    def scan(self, prefix: str = "", after: str = "") -> Page:
        return _finish(self._start(self._native.scan, prefix, after), _results.page)

    def validate(self, name: str, token: int) -> Validity:
        return _finish(self._start(self._native.validate, name, token), _results.validity)

    def watch(self, prefix: str = "", *, after: int | None = None, interval: float = 0.1) -> Watch:
        if after is None:
            call = self._start(self._native.watch, prefix, NEWEST, 0, interval)
            after = _finish(call, _results.changes)[1]
        return Watch(self._session, prefix, after, interval)

    def mirror(self, prefix: str = "") -> Mirror:
        call = self._start(self._native.start_mirror, prefix)
        return Mirror(self._session, _finish(call, Call.take_mirror))

    def space(self, name: str) -> Space:
        return Space(self._session, name)

    def revoke(
        self, name: str, token: int | None = None, *, if_held: Condition | None = None
    ) -> Revocation:
        return _finish(self._start(self._native.revoke, name, token, if_held), _results.revocation)

    def cordon(
        self, name: str, reason: str = "", *, if_held: Condition | None = None
    ) -> CordonState:
        call = self._start(self._native.set_cordon, name, if_held, reason)
        return _finish(call, _results.cordon_state)

    def uncordon(self, name: str, *, if_held: Condition | None = None) -> CordonState:
        call = self._start(self._native.set_cordon, name, if_held)
        return _finish(call, _results.cordon_state)

    def set_value(self, lease: Handle, value: bytes, *, if_held: Condition | None = None) -> None:
        call = self._start(self._native.set_value, lease, value, if_held)
        _finish(call, _results.nothing)

    def hand_off(self, lease: Handle) -> None:
        _finish(self._start(self._native.hand_off, lease), _results.nothing)

    def renew(self, lease: Handle, ttl: float = 0) -> float:
        return _finish(self._start(self._native.renew, lease, ttl), Call.safe_until)

    def release(self, handle: Handle) -> None:
        _finish(self._start(self._native.release, handle), _results.nothing)

    def transfer(self, lease: Handle) -> Handle:
        return _finish(self._start(self._native.transfer, lease), _results.ticket)
