"""What the blocking and the asyncio spaces share: how their calls begin, and what they give."""

from collections.abc import Iterable, Mapping

from . import errors
from ._native import Call, now
from ._record_values import Committed, Data, Guard, Keys, Puts, Record, Records, to_bytes
from ._session import CLOSED, LONGEST_STEP, Session
from ._values import Condition


def committed(call: Call) -> Committed:
    return Committed(*call.committed())


def records(call: Call) -> Records:
    rows, revision, more = call.records()
    return Records([Record(*row) for row in rows], revision, more)


def record(call: Call) -> Record | None:
    return next(iter(records(call).records), None)


def guarding(key: Data, if_revision: int | None) -> list[Guard]:
    return [] if if_revision is None else [Guard(Keys.only(key), if_revision)]


def _key_or_keys(keys: Data | Keys) -> tuple[int, bytes, bytes]:
    return (keys if isinstance(keys, Keys) else Keys.only(keys))._native()


def _prefix_or_keys(keys: Data | Keys) -> tuple[int, bytes, bytes]:
    return (keys if isinstance(keys, Keys) else Keys.prefix(keys))._native()


class SpaceBase:
    """Arguments are converted inside Session.start, which turns a wrong type into InvalidError."""

    def __init__(self, session: Session, name: str) -> None:
        self._session, self.name = session, name

    def _start_commit(
        self,
        guards: Iterable[Guard],
        puts: Puts,
        deletes: Iterable[Data | Keys],
        if_held: Condition | None,
    ) -> Call:
        if isinstance(deletes, str | bytes):
            raise errors.InvalidError(f"give a list of keys to delete, such as [{deletes!r}]")
        pairs = puts.items() if isinstance(puts, Mapping) else puts
        return self._session.start(
            lambda: self._session.native.commit_records(
                self.name,
                tuple(
                    (_key_or_keys(keys), int(revision != 0) if count is None else count, revision)
                    for keys, revision, count in guards
                ),
                tuple((to_bytes(key), to_bytes(value)) for key, value in pairs),
                tuple(map(_key_or_keys, deletes)),
                if_held,
            )
        )

    def _start_list(self, keys: Data | Keys, limit: int = 0, at: int = 0) -> Call:
        native = self._session.native
        return self._session.start(
            lambda: native.list_records(self.name, _prefix_or_keys(keys), limit, at)
        )


class RecordBookmark:
    """How far a watch of records has got."""

    def __init__(self, space: SpaceBase, keys: Data | Keys, after: int, interval: float) -> None:
        self.revision = after  # Resume after it, in this process or another.
        self._session, self._space = space._session, space.name
        self._keys, self._interval = keys, interval

    def _start_read(self, until: float) -> Call:
        if self._session.closing:
            raise errors.NotExecutedError(CLOSED)
        wait = min(max(0, until - now()), LONGEST_STEP)
        return self._session.start(
            lambda: self._session.native.watch_records(
                self._space, _prefix_or_keys(self._keys), self.revision, wait, self._interval
            )
        )
