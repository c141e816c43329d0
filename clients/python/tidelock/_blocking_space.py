"""Records, for threads and greenlets. Each method is documented in the asyncio space."""

import math
from collections.abc import Iterable

from . import _records
from ._native import now
from ._record_values import Committed, Data, Guard, Keys, Puts, Record, Records
from ._session import finish
from ._values import Condition


class RecordWatch(_records.RecordBookmark):
    """Gives each change once, in order, through any failover. Use it from one thread at a time."""

    def next(self, wait: float = math.inf) -> list[Record]:
        until = now() + wait
        while True:
            step = finish(self._start_read(until), _records.records)
            is_over = bool(step.records) or now() >= until
            self.revision = step.revision
            if is_over:
                return step.records


class Space(_records.SpaceBase):
    """AsyncSpace's methods, but blocking. Any thread may use it."""

    def get(self, key: Data) -> Record | None:
        return finish(self._start_list(Keys.only(key)), _records.record)

    def put(
        self,
        key: Data,
        value: Data,
        *,
        if_revision: int | None = None,
        if_held: Condition | None = None,
    ) -> Committed:
        guards = _records.guarding(key, if_revision)
        return self.commit(guards=guards, puts=[(key, value)], if_held=if_held)

    def delete(
        self, key: Data, *, if_revision: int | None = None, if_held: Condition | None = None
    ) -> Committed:
        guards = _records.guarding(key, if_revision)
        return self.commit(guards=guards, deletes=[Keys.only(key)], if_held=if_held)

    def commit(
        self,
        *,
        guards: Iterable[Guard] = (),
        puts: Puts = (),
        deletes: Iterable[Data | Keys] = (),
        if_held: Condition | None = None,
    ) -> Committed:
        call = self._start_commit(guards, puts, deletes, if_held)
        return finish(call, _records.committed)

    def list(self, prefix: Data | Keys = "", *, limit: int = 0, at: int = 0) -> Records:
        return finish(self._start_list(prefix, limit, at), _records.records)

    def watch(
        self, prefix: Data | Keys = "", *, after: int = 0, interval: float = 0.1
    ) -> RecordWatch:
        watch = RecordWatch(self, prefix, after, interval)
        first = finish(watch._start_read(0), _records.records)
        watch.revision = after or first.revision
        return watch
