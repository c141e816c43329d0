"""The record of which tasks belong to which blocks."""

import asyncio
import math
import weakref
from collections.abc import Iterable, Iterator
from typing import Any, Protocol

from ._introspection import Task, is_shielded
from ._shared_time import Address


class BlockView(Protocol):
    """All that scopes, jobs and the gate need of a block. `_block.Block` says what each means."""

    scopes: "weakref.WeakSet[Scope]"
    jobs: set[Any]
    over: bool
    unsafe_at: float
    limit: float

    @property
    def loop(self) -> asyncio.AbstractEventLoop: ...

    @property
    def given_up(self) -> bool: ...

    @property
    def safe_until(self) -> float: ...

    @property
    def margin_of_doubt(self) -> float: ...

    @property
    def notice(self) -> float: ...

    @property
    def name_kept_until(self) -> float: ...

    def shared_safe_until(self) -> Address: ...

    def doubted_since(self, moment: float) -> bool: ...

    def wake(self) -> None: ...

    def review(self) -> None: ...

    def outlive(self, task: Task) -> None: ...


class Scope:
    """One nest of blocks: `block`, inside those of `parent`.

    A task is listed only in the scope that it was born in, however many blocks that has.
    """

    def __init__(self, parent: "Scope | None", block: BlockView) -> None:
        self.block = block
        self.parent: Scope | None = None
        self.inner = weakref.WeakSet[Scope]()
        self.members = weakref.WeakSet["Member"]()
        self.swept: set[str] = set()  # The purposes of the sweeps that have covered it.
        # The earliest times of its blocks that are in doubt, as of the last `refresh`.
        self.unsafe_at: float = parent.unsafe_at if parent else math.inf
        self.limit: float = parent.limit if parent else math.inf
        self.stale = True  # Then so are all the scopes within it.
        self.move_into(parent)
        block.scopes.add(self)

    @property
    def in_doubt(self) -> bool:
        return self.limit < math.inf

    def move_into(self, parent: "Scope | None") -> None:
        if self.parent:
            self.parent.inner.discard(self)
        self.parent = parent
        if parent:
            parent.inner.add(self)
        self.invalidate()

    def invalidate(self) -> None:
        todo = [self]
        while todo:
            if not (scope := todo.pop()).stale:
                scope.stale = True
                todo += scope.inner

    def refresh(self) -> None:
        stale = []
        scope: Scope | None = self
        while scope and scope.stale:
            # Or a line of jobs, each started in the block of the last, would grow for ever.
            while scope.parent and scope.parent.block.over:
                scope.move_into(scope.parent.parent)
            stale.append(scope)
            scope = scope.parent
        unsafe_at, limit = (scope.unsafe_at, scope.limit) if scope else (math.inf, math.inf)
        for each in reversed(stale):
            each.unsafe_at = unsafe_at = min(unsafe_at, each.block.unsafe_at)
            each.limit = limit = min(limit, each.block.limit)
            each.stale = False


def nest(blocks: Iterable[BlockView]) -> Scope | None:
    scope = None
    for block in blocks:
        scope = Scope(scope, block)
    return scope


def blocks_of(scope: Scope | None) -> list[BlockView]:
    """Outermost first."""
    blocks = []
    while scope:
        blocks.append(scope.block)
        scope = scope.parent
    return blocks[::-1]


def scopes_within(block: BlockView, unless_swept_for: str = "") -> Iterator[Scope]:
    """Skipping what another block has swept keeps the cost from being blocks times tasks."""
    todo = list(block.scopes)
    while todo:
        if unless_swept_for not in (scope := todo.pop()).swept:
            todo += scope.inner
            yield scope


class Member:
    """What is known of one task."""

    running = False  # It is in a step that came through the gate.
    indexed = True  # It has not run since `Gate.task_inside` last looked at it.
    cancels = 0  # How much of the task's `cancelling()` is our doing.
    cancel_pending = False  # We have cancelled it since its last step.
    told = False  # It has resumed with a cancellation since its scope fell into doubt.
    shielded = False  # A `shield` has taken it out of the blocks that it was born in.
    handing_over = 0  # Its calls of `transfer` or `release` that are under way,
    awaiting_handover = 0  # and those, its own included, that it is waiting for.
    turns_of_grace = 0  # A stop waits this long, while the answer of such a call is passed up.
    opted_out: frozenset[BlockView] | None = (
        None  # In `outside()`: the blocks it had entered before.
    )

    def __init__(self, task: Task, born: Scope | None, creator: "Member | None") -> None:
        self.task, self.born, self.creator = weakref.ref(task), born, creator
        self.children: set[Member] = set()  # Those that were born in a block, and have not ended.
        self.entered: dict[
            BlockView, Scope
        ] = {}  # The blocks that it is the host of, outermost first.
        self._scope, self._has_gap = born, False
        self.born_in_clean_up = bool(creator and creator.told)  # Its first step clears this.
        if born:
            born.members.add(self)
            if creator:
                creator.children.add(self)

    def live_task(self) -> Task | None:
        task = self.task()
        return task if task and not task.done() else None

    def is_spared(self) -> bool:
        """Whether a `shield` has taken it out of its blocks, or will at doubt. For any thread."""
        member: Member | None = self
        while member and self.born and member.born is self.born:
            if is_shielded(member.task()):
                return True
            member = member.creator
        return self.shielded

    @property
    def scope(self) -> Scope | None:
        """The blocks that it belongs to now."""
        if self._has_gap:
            self._scope, self._has_gap = self.born, False
            for block in self.entered:
                self.entered[block] = self._scope = Scope(self._scope, block)
        return self._scope

    @property
    def scope_for_children(self) -> Scope | None:
        if self.opted_out is None:
            return self.scope
        return nest(block for block in self.entered if block not in self.opted_out)

    def enter(self, block: BlockView) -> None:
        self.entered[block] = self._scope = Scope(self.scope, block)

    def leave(self, block: BlockView) -> None:
        if not (scope := self.entered.pop(block, None)):
            return
        if scope is self._scope:
            self._scope = next(reversed(self.entered.values()), self.born)
        elif not block.over:
            self._has_gap = True

    def move_to(self, born: Scope | None) -> None:
        """Treats it as if it had been born there."""
        if self.born:
            self.born.members.discard(self)
        self.born = born
        if born:
            born.members.add(self)
        if self.entered:
            next(iter(self.entered.values())).move_into(born)
        else:
            self._scope = born

    def uncancel(self) -> None:
        if task := self.task():
            for _ in range(self.cancels):
                task.uncancel()
        self.cancels = 0

    def forget(self) -> None:
        """The task has ended."""
        self.move_to(None)
        if self.creator:
            self.creator.children.discard(self)
        self.creator = None
        self.children.clear()
