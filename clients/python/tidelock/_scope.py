"""Which task a block belongs to is settled as the block begins, or else the block is refused.

A block belongs to the task that enters it, also through context managers. A generator can take it
elsewhere, as PEP 789 explains. One that yields only once is a context manager, and the loop that
reads any other is inside its block. Without such a loop, nothing tells who works between the steps.
"""

import asyncio
import contextlib
import dataclasses
import inspect
from collections.abc import Iterator
from types import FrameType

from . import _tasks
from ._bytecode import flow_of
from ._tasks import Task

_ASYNC = inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_ENTER_ON_STACK = contextlib.AsyncExitStack.enter_async_context.__code__
_UNREAD = (
    "{}() can yield inside this lease's block, but no loop in this task reads it, so its reader"
    " could not be cancelled for the lease. Read it with `async for`, or with `await anext(...)` in"
    " a loop; or move the lease's `async with` out of the generator, around its reader"
)
_UNAWAITED = (
    "no task could be cancelled for this lease: nobody is waiting for the task that puts it on an"
    " exit stack, and that stack is in no `async with`. Await `enter_async_context` at once, or"
    " call it inside `async with stack`"
)


@dataclasses.dataclass
class Scope:
    heirs: list[Task]  # The block belongs to the first of these that has not ended.
    # The innermost that yields in the block. An outer one's frame would keep it from being dropped.
    generator: FrameType | None = None
    refusal: str = ""


class _Call:
    """A frame on the way to `__aenter__`, and the await that it is in."""

    def __init__(self, task: Task, frame: FrameType) -> None:
        self.task, self.frame, self.flow = task, frame, flow_of(frame.f_code)
        self.place = self.flow.await_at(frame.f_lasti)
        self.in_async_for = self.flow.is_async_for(self.place)

    def reads(self, *, stream: bool) -> bool:
        return self.in_async_for or (stream and self.flow.loops(self.place))

    def async_with(self, stack: object) -> int | None:
        """The statement that ends the block: the one that is being entered, or that of `stack`."""
        entered = self.flow.with_entered_at(self.place)
        if entered or not stack or self.frame.f_code.co_name == "__aenter__":  # That may `pop_all`.
            return entered
        names = {name for name, value in _tasks.variables(self.frame).items() if value is stack}
        return next((it for name, it in self.flow.withs_around(self.place) if name in names), None)

    def passes_it_out(self, stack: object, *, reads: bool) -> bool:
        """Can the block still be open, for our caller, when this frame yields or returns?"""
        if async_with := self.async_with(stack):
            return self.flow.yields_inside(async_with)
        return self.flow.yields_after(self.place) if reads or _is_generator(self.frame) else True


def callers() -> Iterator[FrameType]:
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        yield frame


def _is_generator(frame: FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_ASYNC_GENERATOR)


def _calls(task: Task, frames: list[FrameType], calls: list[_Call]) -> list[_Call]:
    """`__anext__` and `wait_for` only pass a step on, though Python 3.11's does it in a task."""
    for frame in frames:
        passes_on = frame.f_code.co_name == "__anext__" or frame.f_code is _tasks.WAIT_FOR
        if not (passes_on and calls and _is_generator(calls[-1].frame)):
            calls.append(_Call(task, frame))
    caller = _is_generator(calls[-1].frame) and _tasks.caller_of_wait_for(task)
    return _calls(*caller, calls) if caller else calls


def _follow(task: Task, calls: list[_Call]) -> Scope:
    """Follows the block outwards, to the statement that spans all of its use."""
    scope, stack, stream, stepping = Scope(_tasks.heirs_of(task)), None, False, False
    for call, reader in zip(calls, [*calls[1:], None], strict=True):
        reads, stepping = stepping and call.reads(stream=stream), False
        if call.frame.f_code is _ENTER_ON_STACK:
            stack = call.frame.f_locals["self"]
        elif not call.passes_it_out(stack, reads=reads):
            # A stack can be emptied into another, which outlives its statement.
            if scope.generator and (reads or not stack):
                del scope.heirs[scope.heirs.index(call.task) + 1 :]
            return scope
        elif _is_generator(call.frame) and not (
            reader and reader.frame.f_globals is vars(contextlib)
        ):
            scope.generator, stepping = scope.generator or call.frame, True
            stream = call.flow.yields_twice(call.place if reads and not stream else None)
            if stream and not (reader and reader.reads(stream=True)):
                return Scope([], refusal=_UNREAD.format(call.frame.f_code.co_qualname))
    only_enters = calls[-1].frame.f_code is _ENTER_ON_STACK and _tasks.is_unawaited(task)
    if only_enters and id(stack) not in _tasks.tasks_inside(task.get_loop()):
        return Scope([], refusal=_UNAWAITED)
    return scope


async def scope_of(task: Task, frame: FrameType | None) -> Scope:
    """`frame` is the caller of `__aenter__`."""
    frames = []
    while frame and frame.f_code.co_flags & (_ASYNC | inspect.CO_GENERATOR):
        frames.append(frame)
        frame = frame.f_back
    while frame and not frame.f_code.co_flags & _ASYNC:
        frame = frame.f_back
    if frame and _tasks.is_unawaited(task):  # An eager task begins inside `create_task`.
        await asyncio.sleep(0)
    if any(map(_is_generator, frames)) or (frames and frames[-1].f_code is _ENTER_ON_STACK):
        return _follow(task, _calls(task, frames, []))
    return Scope(_tasks.heirs_of(task))
