"""Records, for asyncio."""

import math
from collections.abc import Iterable

from . import _records
from ._completions import AsyncSession
from ._native import now
from ._record_values import Committed, Data, Guard, Keys, Puts, Record, Records
from ._values import Condition


class AsyncRecordWatch(_records.RecordBookmark):
    """Gives each change once, in order, through any failover. Use it from one task at a time."""

    _session: AsyncSession

    async def next(self, wait: float = math.inf) -> list[Record]:
        """The next changes, or none once `wait` is over. Those of one commit come together.

        After NotExecutedError, call it again: nothing is lost. It raises HistoryGoneError if it has
        fallen too far behind.
        """
        until = now() + wait
        while True:
            step = await self._session.finish(self._start_read(until), _records.records)
            is_over = bool(step.records) or now() >= until
            self.revision = step.revision
            if is_over:
                return step.records


class AsyncSpace(_records.SpaceBase):
    """Records, which outlive any lease. An operator makes a space with `tidelock add-space`.

    Each read reflects every call that had ended before it began. A write takes effect at most once,
    and may do so after UnknownError or a cancellation.
    """

    _session: AsyncSession

    async def get(self, key: Data) -> Record | None:
        return await self._session.finish(self._start_list(Keys.only(key)), _records.record)

    async def put(
        self,
        key: Data,
        value: Data,
        *,
        if_revision: int | None = None,
        if_held: Condition | None = None,
    ) -> Committed:
        """Raises ConflictError if it has changed since `if_revision`; for 0, if it exists."""
        guards = _records.guarding(key, if_revision)
        return await self.commit(guards=guards, puts=[(key, value)], if_held=if_held)

    async def delete(
        self, key: Data, *, if_revision: int | None = None, if_held: Condition | None = None
    ) -> Committed:
        guards = _records.guarding(key, if_revision)
        return await self.commit(guards=guards, deletes=[Keys.only(key)], if_held=if_held)

    async def commit(
        self,
        *,
        guards: Iterable[Guard] = (),
        puts: Puts = (),
        deletes: Iterable[Data | Keys] = (),
        if_held: Condition | None = None,
    ) -> Committed:
        """Makes all the changes at one revision; or none, with ConflictError, if a guard fails."""
        call = self._start_commit(guards, puts, deletes, if_held)
        return await self._session.finish(call, _records.committed)

    async def list(self, prefix: Data | Keys = "", *, limit: int = 0, at: int = 0) -> Records:
        """All the records, or the first `limit`, as of the revision `at`, or the newest."""
        return await self._session.finish(self._start_list(prefix, limit, at), _records.records)

    async def watch(
        self, prefix: Data | Keys = "", *, after: int = 0, interval: float = 0.1
    ) -> AsyncRecordWatch:
        """Follows the changes after a revision, or the newest. It asks once an `interval`."""
        watch = AsyncRecordWatch(self, prefix, after, interval)
        first = await self._session.finish(watch._start_read(0), _records.records)
        watch.revision = after or first.revision
        return watch
