"""The gate, which sees each task's birth and runs before each of its steps.

asyncio schedules every step of every task with the loop's `call_soon`, so the gate wraps that.
See journal/work-belongs-from-birth.md.
"""

import asyncio
import collections
import contextlib
import heapq
import itertools
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor
from contextvars import Context, ContextVar, copy_context
from typing import Any

from ._introspection import (
    Task,
    closes_a_generator,
    generators_and_stacks,
    inside_wait_for,
    is_shielded,
    waiter_of,
    withhold_result,
    would_swallow_a_cancellation,
)
from ._jobs import Job
from ._native import now
from ._scopes import BlockView, Member, Scope, blocks_of
from ._vital import vital

_CANCELS_PER_TURN = 256  # Other tasks get their turn in between.
_RECANCEL_AFTER = 0.005  # A task that swallows every cancellation must not make the loop spin.
_TASKS = (asyncio.Task, vars(asyncio.tasks).get("_PyTask", asyncio.Task))

# The scope that a task is born in if it is started now. Callbacks inherit it, as tasks do.
_birthplace = ContextVar[Scope | None]("tidelock_scope", default=None)


@contextlib.contextmanager
def outside() -> Iterator[None]:
    """Tasks and executor jobs that are started in here belong to none of the enclosing blocks.

    Use it for what must survive a lease's doubt, such as a pool that a block happens to open. The
    calling task itself stays in its blocks.
    """
    loop = asyncio._get_running_loop()
    gate: Gate | None = getattr(loop, "_tidelock_gate", None)
    if not (gate and (member := gate.caller())):
        token = _birthplace.set(None)
        try:
            yield
        finally:
            _birthplace.reset(token)
        return
    before, member.opted_out = member.opted_out, frozenset(member.entered)
    try:
        gate.publish_scope()
        yield
    finally:
        member.opted_out = before
        gate.publish_scope()


def running_gate() -> "Gate":
    """The running loop's gate, which the first call installs."""
    loop = asyncio.get_running_loop()
    return getattr(loop, "_tidelock_gate", None) or Gate(loop)


class Gate:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.doubts = 0  # How often a block has fallen into doubt.
        self._members = weakref.WeakKeyDictionary[Task, Member]()
        self._running: Member | None = None
        # The blocks to review before the first step after a time, and a heap of their keys.
        self._reviews: dict[int, BlockView] = {}
        self._review_times: list[tuple[float, int]] = []
        self._keys = itertools.count()
        self._to_stop = collections.deque[Member]()
        self._unindexed = weakref.WeakSet[Member]()
        self._last_inside = weakref.WeakKeyDictionary[object, Member]()

        self._call_soon, self._run_in_executor = loop.call_soon, loop.run_in_executor
        self._create_task, self._create_future = loop.create_task, loop.create_future
        hooks = vars(loop)
        hooks.update(_tidelock_gate=self, call_soon=self._schedule, run_in_executor=self._run_job)
        if sys.version_info >= (3, 12):
            hooks.update(create_task=self._start_task, create_future=self._new_future)
        if isinstance(loop, asyncio.SelectorEventLoop):  # uvloop keeps a transport's context.
            private: Any = loop
            self._add_reader, hooks["_add_reader"] = private._add_reader, self._start_reading
            self._transports = weakref.WeakKeyDictionary[object, Scope | None](
                dict.fromkeys(private._transports.values())
            )
        for task in asyncio.all_tasks(loop):
            self._meet_late(task, None, None)
        self.publish_scope()

    def _own_birthplace(self, context: Context | None = None) -> Scope | None:
        """A context may come from another thread, whose blocks cannot cancel this loop's tasks."""
        scope = _birthplace.get() if context is None else context.get(_birthplace)
        return scope if scope and scope.block.loop is self.loop else None

    def caller(self) -> Member | None:
        task = asyncio.current_task(self.loop)
        if not task or asyncio._get_running_loop() is not self.loop:
            return None
        known = self._members.get(task)
        return known or self._meet_late(task, self._own_birthplace(), self._running)

    def member(self, task: Task | None) -> Member | None:
        return self._members.get(task) if task else None

    def publish_scope(self) -> None:
        """Call it after a change to the running task's blocks."""
        if member := self.caller():
            _birthplace.set(member.scope_for_children)

    def _meet_late(self, task: Task, born: Scope | None, creator: Member | None) -> Member:
        """For a task that is older than the gate, or eager. It may end without passing the gate."""
        member = self._members[task] = Member(task, born, creator)
        self._unindexed.add(member)
        task.add_done_callback(lambda ended: self._on_end(ended, member))
        return member

    def _start_task(self, coro: Any, **options: Any) -> Task:
        """An eager task takes its first step without `call_soon`, so after doubt none is eager."""
        creator, running = self.caller(), self._running
        if born := self._own_birthplace():
            if not creator:  # A task has just passed the gate, but a callback has not.
                self._review_due_blocks()
            born.refresh()
            if born.in_doubt:
                options.pop("eager_start", None)
                return asyncio.Task(coro, loop=self.loop, **options)
        self._running = creator
        try:
            task: Task = self._create_task(coro, **options)
        finally:
            self._running = running
        if not (task.done() or task in self._members):
            self._meet_late(task, born, creator)
        return task

    def _new_future(self) -> asyncio.Future[Any]:
        self.caller()  # Notes a task that was constructed eager, before it begins a long wait.
        return self._create_future()

    def _start_reading(self, descriptor: int, callback: Callable[..., object], *args: Any) -> Any:
        """A transport stays in the blocks where it first read, whoever resumes its reading."""
        context = copy_context()
        if isinstance(owner := getattr(callback, "__self__", None), asyncio.BaseTransport):
            context.run(_birthplace.set, self._transports.setdefault(owner, _birthplace.get()))
        return context.run(self._add_reader, descriptor, callback, *args)

    def _schedule(
        self, callback: Callable[..., object], *args: Any, context: Context | None = None
    ) -> asyncio.Handle:
        task: Any = getattr(callback, "__self__", None)
        if context is None or not isinstance(task, _TASKS) or callback == task.cancel:
            return self._call_soon(callback, *args, context=context)
        member = self._members.get(task) or self._meet(task, context, is_wakeup=bool(args))
        return self._call_soon(self._step, task, member, callback, *args, context=context)

    def _meet(self, task: Task, context: Context, is_wakeup: bool) -> Member:
        """A task is first scheduled at its birth, in its creator's context, unless it is eager."""
        if is_wakeup:
            return self._meet_late(task, self._own_birthplace(context), None)
        if task is asyncio.current_task(self.loop):
            return self._meet_late(task, self._own_birthplace(context), self._running)
        born, creator = self._own_birthplace(), self.caller()
        if born and not creator and closes_a_generator(task):
            born = None  # asyncio is finalizing a dropped generator, which may be anybody's.
        member = self._members[task] = Member(task, born, creator)
        if not creator and self.doubted_scope(member):
            self.stop([member])
        return member

    def _step(
        self, task: Task, member: Member, callback: Callable[..., object], *args: Any
    ) -> None:
        if self._review_times and self._review_times[0][0] <= now():
            self._review_due_blocks()
        if scope := self.doubted_scope(member):
            self._admit(task, member, scope, args[0].cancelled() if args else member.cancel_pending)
            if member.cancel_pending and args and args[0].cancelled():
                # Ours must not arrive with another's message, by which anyio knows its timeouts.
                args = (self._create_future(),)
                args[0].cancel()
        else:
            member.told = member.born_in_clean_up = False
        if _birthplace.get() is not (birthplace := member.scope_for_children):
            _birthplace.set(birthplace)
        if member.indexed:
            member.indexed = False
            self._unindexed.add(member)
        self._running, member.running, member.cancel_pending = member, True, False
        try:
            callback(*args)
        finally:
            self._running, member.running = None, False
            if task.done():
                self._on_end(task, member)
            elif scope and now() >= scope.limit:
                self.loop.call_later(_RECANCEL_AFTER, self.stop, [member])
            del task, callback, args  # The traceback of the task's error may keep this frame.

    @vital
    def _admit(self, task: Task, member: Member, scope: Scope, is_cancelled: bool) -> None:
        """Turns the coming step into a cancellation, unless the task is still safe or winding down.

        A cancellation that is already on its way may be a timeout's, which the task would survive.
        Ours merges with it, so the task sees one CancelledError.
        """
        at = now()
        if member.handing_over and all(x.given_up or at < x.unsafe_at for x in blocks_of(scope)):
            return
        # Python 3.11's `wait_for` starts a task for what later versions run in their caller.
        creator = member.creator.task() if member.creator and member.born_in_clean_up else None
        member.born_in_clean_up = False
        if creator and inside_wait_for(creator) is task:
            member.told = True
        if at >= scope.limit or (not member.told and (is_cancelled or at >= scope.unsafe_at)):
            self.cancel(member)
            if would_swallow_a_cancellation(task):
                if at < scope.unsafe_at:  # The result may be a lock, so it is dropped only if late.
                    return
                withhold_result(task)
            member.told = True

    def _on_end(self, task: Task, member: Member) -> None:
        if member.entered:
            for block in list(member.entered):
                block.outlive(task)
        if member.children:
            self.stop([child for child in member.children if self.doubted_scope(child)])
        member.forget()

    def doubted_scope(self, member: Member) -> Scope | None:
        """The task's scope, if one of its blocks is in doubt and no `shield` is in between."""
        if not (scope := member.scope):
            return None
        if scope.stale:
            scope.refresh()
        if not scope.in_doubt:
            return None
        born, task = member.born, member.task()
        if not (born and task and is_shielded(task)):
            return scope
        born.refresh()
        if not born.in_doubt:  # The doubt is that of a block which the task itself has entered.
            return scope
        family = [member]
        for each in family:
            family += [child for child in each.children if child.born is born]
            each.shielded = True
            each.move_to(None)
        return self.doubted_scope(member)

    def cancel(self, member: Member) -> None:
        if task := member.task():
            member.cancels += task.cancel()
            member.cancel_pending = True

    @vital
    def stop(self, members: Iterable[Member]) -> None:
        """Cancels those in doubt soon. One that is being cancelled has until its scope's limit."""
        was_idle = not self._to_stop
        self._to_stop.extend(members)
        if was_idle and self._to_stop:
            self._call_soon(self._stop_some)

    def stop_now(self, members: list[Member]) -> None:
        """Is `stop`, but the first few are cancelled before it returns."""
        for member in members[:_CANCELS_PER_TURN]:
            self._stop_one(member)
        self.stop(members[_CANCELS_PER_TURN:])

    @vital
    def _stop_some(self) -> None:
        for _ in range(min(len(self._to_stop), _CANCELS_PER_TURN)):
            self._stop_one(self._to_stop.popleft())
        if self._to_stop:
            self._call_soon(self._stop_some)

    @vital
    def _stop_one(self, member: Member) -> None:
        task, scope = member.live_task(), self.doubted_scope(member)
        if not (task and scope) or member.awaiting_handover or member.running:
            return
        if member.turns_of_grace:
            member.turns_of_grace -= 1
            self._call_soon(self._stop_one, member)
        elif not task.cancelling() or now() >= scope.limit:
            self.cancel(member)

    def review_at(self, moment: float, block: BlockView) -> int:
        """After a stall, steps that were ready run before any timer. Returns a key."""
        self._reviews[key := next(self._keys)] = block
        heapq.heappush(self._review_times, (moment, key))
        return key

    def cancel_review(self, key: int) -> None:
        self._reviews.pop(key, None)
        if len(self._review_times) > 2 * len(self._reviews):
            self._review_times = sorted(x for x in self._review_times if x[1] in self._reviews)

    @vital
    def _review_due_blocks(self) -> None:
        while self._review_times and self._review_times[0][0] <= now():
            if block := self._reviews.pop(heapq.heappop(self._review_times)[1], None):
                block.review()

    def task_inside(self, generator_or_stack: object) -> Member | None:
        """Looks only at the tasks that have run since the last call."""
        for member in self._unindexed:
            member.indexed = True
            if task := member.live_task():
                self._last_inside.update(dict.fromkeys(generators_and_stacks(task), member))
        self._unindexed = weakref.WeakSet([self._running] if self._running else [])
        found = self._last_inside.get(generator_or_stack)
        task = found.live_task() if found else None
        return found if task and generator_or_stack in generators_and_stacks(task) else None

    def _run_job(
        self, executor: Executor | None, func: Callable[..., Any], *args: Any
    ) -> asyncio.Future[Any]:
        if not (blocks := [each for each in blocks_of(self._own_birthplace()) if not each.over]):
            return self._run_in_executor(executor, func, *args)
        if not (job := Job(blocks, self.caller())).is_stopped():
            return job.submit(self._run_in_executor, executor, func, *args)

        # It is too late for this job, unless its caller is about to shield it, or a new task that
        # waits for it, such as `wait_for`. So the job waits in a task until that is known.
        async def submit() -> Any:
            job.shielded = is_shielded(task)
            if not job.shielded:
                await asyncio.sleep(0)  # The caller's new tasks take their first step.
                waiter = self.member(waiter_of(task))
                job.shielded = bool(waiter and not self.doubted_scope(waiter) and waiter.shielded)
            if job.is_stopped():
                raise asyncio.CancelledError
            return await job.submit(self._run_in_executor, executor, func, *args)

        job.wake_blocks()
        with outside():
            task: Task = asyncio.Task(submit(), loop=self.loop)
        return task
