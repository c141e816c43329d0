"""What asyncio does not tell about tasks. If its insides change, these find less, but do not fail.

A thousand leases may fall into doubt together, so they share each answer.
"""

import asyncio
import contextlib
import functools
import gc
import inspect
import itertools
import math
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextvars import Context, ContextVar, Token
from types import AsyncGeneratorType, FrameType, FunctionType, GeneratorType, MethodType
from typing import Any

from . import errors

Task = asyncio.Task[Any]
_WAIT_FOR = getattr(asyncio.wait_for, "__code__", None)
_WAIT = getattr(getattr(asyncio.tasks, "_wait", None), "__code__", None)
_AS_COMPLETED = getattr(asyncio.as_completed, "__code__", None)
_END_OF_GROUP = getattr(asyncio.TaskGroup.__aexit__, "__code__", None)
_RESUMABLE = inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR | inspect.CO_GENERATOR
# What `anext`, `athrow` and `aclose` give. Each refers first to what it runs.
_STEPS = ("async_generator_asend", "async_generator_athrow", "anext_awaitable")


def _coroutines(task: object) -> Iterator[tuple[object, FrameType]]:
    """Those that a task is suspended in, async generators too, from the outermost."""
    step: Any = task.get_coro() if isinstance(task, asyncio.Task) else None
    while True:
        while type(step).__name__ in _STEPS:
            step = next(iter(gc.get_referents(step)), None)
        prefix = "ag" if isinstance(step, AsyncGeneratorType) else "cr"
        if not (frame := getattr(step, f"{prefix}_frame", None)):
            return
        yield step, frame
        step = getattr(step, f"{prefix}_await", None)


def running_generators() -> list[FrameType]:
    """The async generators that the caller is in, from the innermost, but no context managers."""
    found, frame = [], inspect.currentframe()
    while frame:
        is_generator, outer = frame.f_code.co_flags & inspect.CO_ASYNC_GENERATOR, frame.f_back
        if is_generator and not (outer and outer.f_globals is vars(contextlib)):
            found.append(frame)
        frame = outer
    return found


def _awaited_in(frame: FrameType) -> list[object]:
    if frame.f_code is _WAIT_FOR:
        return [frame.f_locals.get("fut")]
    if frame.f_code is _END_OF_GROUP:
        return list(getattr(frame.f_locals.get("self"), "_tasks", ()))
    return []


def _tasks_in(futures: Iterable[object]) -> Iterator[Task]:
    """The tasks among them, and in each `gather` among them."""
    todo = list(futures)
    while todo:
        if isinstance(future := todo.pop(), asyncio.Task):
            yield future
        else:
            todo += getattr(future, "_children", ())


def _awaited_by(task: Task) -> Iterator[Task]:
    """The tasks that it would cancel in turn: by `await`, `gather`, `wait_for` or a TaskGroup."""
    todo: list[object] = [getattr(task, "_fut_waiter", None)]
    for _, frame in _coroutines(task):
        todo += _awaited_in(frame)
    return _tasks_in(todo)


def _watched_in(step: object, frame: FrameType) -> Iterator[object]:
    """What a coroutine waits for with `wait` or `as_completed`, which pass no cancellation on."""
    if frame.f_code is _WAIT:
        yield from frame.f_locals.get("fs", ())
    todo, seen = gc.get_referents(step), set()
    while todo:
        kind = type(each := todo.pop())
        if kind is GeneratorType and each.gi_code is _AS_COMPLETED:
            yield from each.gi_frame.f_locals.get("todo", ()) if each.gi_frame else ()
        elif kind is getattr(asyncio.tasks, "_AsCompletedIterator", None):  # From Python 3.13 on.
            yield from getattr(each, "_todo", ())
        elif (kind is GeneratorType or kind is enumerate) and each not in seen:
            seen.add(each)
            todo += gc.get_referents(each)


def _context_of(task: Task) -> Context | None:
    if sys.version_info >= (3, 12):
        return task.get_context()
    return next((each for each in gc.get_referents(task) if type(each) is Context), None)


# Used again, or a job that starts its successor inside its block would pass on ever more of them.
_spare_variables: list[ContextVar["Mark"]] = []


class Mark:
    """Tells the tasks that are started from now on, by this task or by those, from all others."""

    def __init__(self, task: Task) -> None:
        try:
            self._variable = _spare_variables.pop()
        except IndexError:
            self._variable = ContextVar("tidelock_block")
        self._token: Token[Mark] | None = self._variable.set(self)
        self._own = _context_of(task)
        self.met_by: weakref.WeakSet[Work] = weakref.WeakSet()  # They met a task with this mark.

    def remove(self) -> None:
        token, self._token, self._own = self._token, None, None  # Both lead to older marks.
        if token:
            with contextlib.suppress(ValueError):  # Another task ends the block.
                self._variable.reset(token)
            _spare_variables.append(self._variable)

    def is_in(self, context: Context | None) -> bool:
        return (
            context is not None and context is not self._own and context.get(self._variable) is self
        )

    def covers(self, task: Task) -> bool:
        """Has the task the mark, and so has each that its cancellation would reach?"""
        todo, seen = [task], {task}
        while todo:
            if not self.is_in(_context_of(each := todo.pop())):
                return False
            todo += (found := {*_awaited_by(each)} - seen)
            seen |= found
        return True


class Work:
    """Each task that a cancelled task waits for, directly or not, now or later, until it ends.

    A cancellation travels on as the tasks wind down, and a `gather` then lets go of children that
    still run. So this looks again after each step of each task, for as long as anybody keeps it.
    """

    def __init__(self) -> None:
        self._roots: weakref.WeakSet[Task] = weakref.WeakSet()
        self._tasks: set[Task] = set()
        self._met: weakref.WeakSet[Task] = weakref.WeakSet()  # Also behind `wait`, so anybody's.
        self._met_with: dict[Mark, list[weakref.ref[Task]]] = {}
        self._adopted_for: set[Mark] = set()  # Since the last addition to those.
        self._limits: dict[weakref.ref[Task], float] = {}

    def running(self) -> list[Task]:
        return [task for task in self._tasks if not task.done()]

    def includes(self, task: Task) -> bool:
        return task in self._tasks or task in self._roots

    def set_limit(self, mark: Mark, limit: float, slack: float) -> list[Task]:
        """Gives the marked part of the work, but for the tasks that have about that limit already.

        A thousand nested blocks would otherwise each go on cancelling every task.
        """
        limits, late = self._limits, limit + slack
        refs = [ref for ref in self._met_with.get(mark, ()) if limits.get(ref, math.inf) > late]
        tasks = [task for ref in refs if (task := ref()) and task in self._tasks]
        found = [task for task in tasks if mark.covers(task)]
        limits.update((weakref.ref(task), limit) for task in found)
        return found

    def follow(self, root: Task) -> None:
        if root not in self._roots:
            self._roots.add(root)
            self._tasks.discard(root)
            self._look(root)

    def adopt(self, mark: Mark, but: object) -> list[Task]:
        """Adds the marked tasks that it has waited for with `wait` or `as_completed`."""
        if mark in self._adopted_for:
            return []
        self._adopted_for.add(mark)
        marked = (task for ref in self._met_with.get(mark, ()) if (task := ref()))
        others = [task for task in marked if task not in self._tasks and not task.done()]
        others = [task for task in others if task not in self._roots and task is not but]
        found = [task for task in others if mark.covers(task)]
        self._tasks.update(found)
        self._look(*found)
        return found

    def _meet(self, task: Task) -> None:
        """Files it by its marks, since a thousand blocks may each ask for their own tasks."""
        if task in self._met:
            return
        self._met.add(task)
        self._adopted_for.clear()
        ref = weakref.ref(task)
        for mark in (_context_of(task) or Context()).values():
            if type(mark) is Mark:
                if mark not in self._met_with:
                    self._met_with[mark] = []
                    mark.met_by.add(self)
                self._met_with[mark].append(ref)

    def _note_watched(self, task: Task) -> None:
        for step, frame in _coroutines(task):
            for each in _tasks_in(_watched_in(step, frame)):
                self._meet(each)

    def _look(self, *todo: Task) -> None:
        while todo:
            found: set[Task] = set()
            for task in todo:
                _note_doubt_of(task)
                if task.done():
                    self._tasks.discard(task)
                    continue
                found.update(_awaited_by(task))
                self._note_watched(task)
                _after_next_step(task, weakref.WeakMethod(self._look))
            todo = tuple(task for task in found - self._tasks if task not in self._roots)
            self._tasks.update(todo)
            for task in todo:
                self._meet(task)


_work_of: weakref.WeakValueDictionary[weakref.ref[Task], Work] = weakref.WeakValueDictionary()
_next_doubt_of = weakref.WeakKeyDictionary[Task, asyncio.Event]()
_next_doubt_around = weakref.WeakValueDictionary[int, asyncio.Event]()  # By the id of a frame.
_may_fail = weakref.WeakKeyDictionary[Task, list[asyncio.Event]]()


def work_of(task: Task) -> Work:
    return _work_of.setdefault(weakref.ref(task), Work())


def left_behind(work: Work, task: Task | None) -> list[Task]:
    """The part of the work that the task no longer waits for."""
    awaited = Work()
    if task and work.running():
        awaited.follow(task)
    return list({*work.running()} - {*awaited.running()})


def slow_to_stop(work: Work) -> list[Task]:
    """The part of the work that has been cancelled, and still runs."""
    return [task for task in work.running() if task.cancelling()]


def next_doubt_of(task: Task) -> asyncio.Event:
    """Set when the task is next among a cancelled block's work, or a child's doubt fails it."""
    if task not in _next_doubt_of or _next_doubt_of[task].is_set():
        _next_doubt_of[task] = asyncio.Event()
    return _next_doubt_of[task]


def next_doubt_around(generator: FrameType) -> asyncio.Event:
    """Set when a task that holds the generator is next among a cancelled block's work."""
    return _next_doubt_around.setdefault(id(generator), asyncio.Event())


def _generators_in(*holders: object) -> Iterator[FrameType]:
    """Those in the variables and loops of these coroutines, and in theirs."""
    todo, seen = list(holders), set()
    while todo:
        for each in gc.get_referents(todo.pop()):
            if type(each) is AsyncGeneratorType and each not in seen and each.ag_frame:
                seen.add(each)
                todo.append(each)
                yield each.ag_frame


def _note_doubt_of(task: Task) -> None:
    if doubt := _next_doubt_of.pop(task, None):
        doubt.set()
    if _next_doubt_around:
        for frame in _generators_in(*(step for step, _ in _coroutines(task))):
            if doubt := _next_doubt_around.pop(id(frame), None):
                doubt.set()


def is_doubt(error: BaseException | None) -> bool:
    if isinstance(error, BaseExceptionGroup):
        return any(map(is_doubt, error.exceptions))
    return isinstance(error, errors.InDoubtError)


def follow_error_of(task: Task) -> None:
    """Doubt ends a block in this task. If it ends the task too, the waiters have met it."""
    waiters = _waiting_for(task) if _next_doubt_of else []
    if doubts := [_next_doubt_of[each] for each in waiters if each in _next_doubt_of]:
        if task not in _may_fail:
            task.add_done_callback(note_errors)
        _may_fail[task] = doubts


def note_errors(ended: Task | None = None) -> None:
    """A waiter wakes before our callback, so it asks about every task."""
    for ref in [weakref.ref(ended)] if ended else _may_fail.keyrefs():
        if (task := ref()) and task.done():
            doubts = _may_fail.pop(task, [])
            if is_doubt(getattr(task, "_exception", None)):  # `exception` would silence its log.
                for doubt in doubts:
                    doubt.set()


def _after_next_step(task: Task, method: weakref.WeakMethod[Callable[[Task], None]]) -> None:
    def call(_: object = None) -> None:
        if look := method():
            look(task)

    if (awaited := getattr(task, "_fut_waiter", task)) is None:
        task.get_loop().call_soon(call)
    else:
        awaited.add_done_callback(call)


def _woken_by(callback: object) -> list[object]:
    """What a done callback of `await`, a TaskGroup, `wait_for`, `gather` or `wait` passes on to."""
    if isinstance(callback, functools.partial):
        return list(callback.args)
    if isinstance(callback, FunctionType) and callback.__module__ == "asyncio.tasks":
        return gc.get_referents(*callback.__closure__ or ())
    owner = getattr(callback, "__self__", None)
    return [getattr(owner, "_parent_task", None) if isinstance(owner, asyncio.TaskGroup) else owner]


def _waiting_for(task: Task) -> list[Task]:
    """The tasks that it will return to, directly or not, from the nearest."""
    futures: list[asyncio.Future[Any]] = [task]
    seen = set(futures)
    for future in futures:
        for callback, *_ in getattr(future, "_callbacks", None) or ():
            for each in _woken_by(callback):
                if isinstance(each, asyncio.Future) and each not in seen:
                    seen.add(each)
                    futures.append(each)
    return [each for each in futures[1:] if isinstance(each, asyncio.Task)]


def heirs_of(task: Task, *, in_generator: bool) -> list[Task]:
    """The task that enters a block, and those that the block passes to, in turn, if that ends.

    A generator has one consumer: the first of these that runs more than an `anext`.
    """
    heirs = [task, *_waiting_for(task)]
    for count, heir in enumerate(heirs, 1):
        if in_generator and type(heir.get_coro()).__name__ not in _STEPS:
            return heirs[:count]
    return heirs


def begins_eagerly(task: Task) -> bool:
    """Is the running task still inside its creator's `create_task`, so that nobody waits for it?"""
    if sys.version_info < (3, 12) or getattr(task, "_callbacks", True):
        return False
    frame, own, kinds = inspect.currentframe(), getattr(task.get_coro(), "cr_frame", None), []
    while frame := frame and frame.f_back:
        kinds.append(bool(frame.f_code.co_flags & _RESUMABLE))
        if frame is own:  # `Task(eager_start=True)` leaves no frame between this and its creator's.
            kinds.append(False)
    return sum(resumable for resumable, _ in itertools.groupby(kinds)) > 1


def _open_in(holder: object) -> Iterator[object]:
    """The context managers that a coroutine, or a manager of contextlib's, has yet to leave."""
    if isinstance(holder, contextlib.AsyncExitStack):
        methods = [each[-1] for each in getattr(holder, "_exit_callbacks", ())]
    else:
        methods = gc.get_referents(holder)  # `async with` keeps the method in its frame.
    for method, following in itertools.pairwise([*methods, None]):
        # Python 3.14 keeps the function and its object side by side.
        kinds = MethodType | FunctionType if sys.version_info >= (3, 14) else MethodType
        if isinstance(method, kinds) and getattr(method, "__name__", "") == "__aexit__":
            yield (manager := getattr(method, "__self__", following))
            if type(manager).__module__ == "contextlib":
                yield from _open_in(getattr(manager, "gen", manager))


@functools.cache
def tasks_inside(loop: asyncio.AbstractEventLoop) -> dict[int, Task]:
    """By the id of each open context manager and each frame, the task that is inside it."""
    loop.call_soon(tasks_inside.cache_clear)
    return {
        id(each): task
        for task in asyncio.all_tasks(loop)
        for step, frame in _coroutines(task)
        for each in (frame, *_open_in(step))
    }


def _variables(frame: FrameType) -> dict[str, object]:
    """Before Python 3.13, `f_locals` leaves a copy in the frame, which would keep leases alive."""
    found = dict(copy := frame.f_locals)
    ours_alone = type(copy) is dict and sys.getrefcount(copy) <= 3
    if ours_alone and (code := frame.f_code).co_flags & inspect.CO_OPTIMIZED:
        for name in code.co_varnames + code.co_cellvars + code.co_freevars:  # Others are `exec`'s.
            copy.pop(name, None)
    return found


def _read_by(step: object, frame: FrameType) -> Iterator[FrameType]:
    """The generators that a coroutine is in an `async for` over, and those that they read."""
    held = [each for each in gc.get_referents(step) if type(each) is AsyncGeneratorType]
    code = frame.f_code
    # `async for` has a reference of its own, beside those of the variables.
    for name, value in _variables(frame).items() if held else ():
        in_cell = name in code.co_cellvars + code.co_freevars
        if type(value) is AsyncGeneratorType and value in held and not in_cell:
            held.remove(value)
    for generator in held:
        if generator.ag_frame and not generator.ag_running:
            yield generator.ag_frame
            yield from _read_by(generator, generator.ag_frame)


@functools.cache
def _holders(loop: asyncio.AbstractEventLoop) -> dict[int, list[Task]]:
    """By the id of each generator's frame, the tasks that hold that generator."""
    loop.call_soon(_holders.cache_clear)
    found: dict[int, list[Task]] = {}
    for task in asyncio.all_tasks(loop):
        for frame in _generators_in(*(step for step, _ in _coroutines(task))):
            found.setdefault(id(frame), []).append(task)
    return found


def readers_of(generator: FrameType, loop: asyncio.AbstractEventLoop) -> list[Task]:
    """The tasks that are in an `async for` over it, also through other generators."""
    return [
        task
        for task in _holders(loop).get(id(generator), ())
        if any(generator in _read_by(*each) for each in _coroutines(task))
    ]
