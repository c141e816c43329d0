"""All that blocks read of asyncio's and the interpreter's private state.

A task's membership of a block is recorded at its birth, and needs none of this. These functions
serve the exceptions: `shield`, older tasks that a block awaits, and blocks that move between tasks.
"""

import asyncio
import contextlib
import ctypes
import functools
import gc
import inspect
import itertools
import sys
from collections.abc import Iterator
from types import AsyncGeneratorType, FunctionType, MethodType
from typing import Any, TypeAlias

Task: TypeAlias = asyncio.Task[Any]
Generator: TypeAlias = "AsyncGeneratorType[Any, Any]"

# What `anext`, `athrow` and `aclose` return. Each refers first to what it runs.
_STEPS = ("async_generator_asend", "async_generator_athrow", "anext_awaitable")
_ENTER_STACK = contextlib.AsyncExitStack.enter_async_context.__code__
_WAIT_FOR = asyncio.tasks.wait_for.__code__
_generator_of = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(
    ("PyFrame_GetGenerator", ctypes.pythonapi)
)


def is_shielded(future: object) -> bool:
    """True until what `shield` returned for the future, or for a `gather` of it, is cancelled."""
    for callback, _ in getattr(future, "_callbacks", None) or ():
        name = getattr(callback, "__qualname__", "")
        if name == "shield.<locals>._inner_done_callback":
            return True
        if name.startswith("gather.") and any(map(is_shielded, _woken_by(callback))):
            return True
    return False


def has_failed(task: Task) -> bool:
    """`task.exception()` would silence the log of an error that nobody retrieves."""
    return getattr(task, "_exception", None) is not None


def is_generator_step(task: Task) -> bool:
    """Whether the task runs just one `anext`, as under Python 3.11's `wait_for`."""
    return type(task.get_coro()).__name__ in _STEPS


def closes_a_generator(task: Task) -> bool:
    return type(task.get_coro()).__name__ == "async_generator_athrow"


def _coroutines(task: Task) -> Iterator[Any]:
    """The coroutines and async generators that a task is suspended in, outermost first."""
    step: Any = task.get_coro()
    while step is not None:
        if type(step).__name__ in _STEPS:
            step = next(iter(gc.get_referents(step)), None)
        else:
            yield step
            step = getattr(step, "cr_await", None) or getattr(step, "ag_await", None)


def inside_wait_for(task: Task) -> asyncio.Future[Any] | None:
    """The future that a task is in Python 3.11's `wait_for` for. Later versions just await it."""
    for step in _coroutines(task) if sys.version_info < (3, 12) else ():
        if getattr(step, "cr_code", None) is _WAIT_FOR:
            return next(filter(asyncio.isfuture, gc.get_referents(step)), None)
    return None


def would_swallow_a_cancellation(task: Task) -> bool:
    """Python 3.11's `wait_for` answers a cancellation with its future's result, if there is one."""
    future = inside_wait_for(task)
    return future is not None and future.done() and not future.cancelled()


def withhold_result(task: Task) -> None:
    """Makes that `wait_for` raise the cancellation, as later versions do."""

    def restore() -> None:
        with contextlib.suppress(AttributeError):
            del future.result

    def result() -> None:
        restore()
        raise asyncio.CancelledError

    future: Any = inside_wait_for(task)
    future.result = result
    task.get_loop().call_soon(restore)  # In case `wait_for` does not ask.


def awaited_by(task: Task) -> Iterator[Task]:
    """The tasks that a cancellation of `task` reaches through `await`, `gather` and `wait_for`."""
    todo: list[object] = [task]
    seen = set()
    while todo:
        if not isinstance(future := todo.pop(), asyncio.Future) or future in seen:
            continue
        seen.add(future)
        todo += getattr(future, "_children", ())
        if isinstance(future, asyncio.Task) and not future.done():
            todo += getattr(future, "_fut_waiter", None), inside_wait_for(future)
            if future is not task:
                yield future


def _woken_by(callback: object) -> list[object]:
    """What a done callback of `await`, `wait_for`, `gather`, `wait` or a TaskGroup wakes."""
    if isinstance(callback, functools.partial):
        return list(callback.args)
    if isinstance(callback, FunctionType) and callback.__module__ == "asyncio.tasks":
        cells = dict(zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True))
        return gc.get_referents(cells.get("outer"), cells.get("waiter"))
    owner = getattr(callback, "__self__", None)
    if isinstance(owner, asyncio.TaskGroup):
        return [getattr(owner, "_on_completed_fut", None)]
    return [owner]


def waiter_of(task: Task) -> Task | None:
    """The nearest task that is suspended until `task` ends."""
    futures: list[asyncio.Future[Any]] = [task]
    seen = set(futures)
    for future in futures:
        for callback, _ in getattr(future, "_callbacks", None) or ():
            for each in _woken_by(callback):
                if isinstance(each, asyncio.Future) and each not in seen:
                    if isinstance(each, asyncio.Task):
                        return each
                    seen.add(each)
                    futures.append(each)
    return None


def running_generators() -> Iterator[Generator]:
    """The async generators that the caller is in, innermost first, except context managers."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        is_manager = frame.f_back and frame.f_back.f_globals is vars(contextlib)
        if frame.f_code.co_flags & inspect.CO_ASYNC_GENERATOR and not is_manager:
            yield _generator_of(frame)


def entering_stack() -> object:
    """The outermost AsyncExitStack whose `enter_async_context` the caller is in, or None."""
    stack, frame = None, inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_code is _ENTER_STACK:
            stack = frame.f_locals["self"]
    return stack


def _open_stacks(coroutine: object) -> Iterator[object]:
    """`async with` keeps its `__aexit__` in the frame: bound, or from 3.14 on beside its object."""
    for method, following in itertools.pairwise([*gc.get_referents(coroutine), None]):
        if type(method) in (MethodType, FunctionType) and method.__name__ == "__aexit__":
            manager = getattr(method, "__self__", following)
            if isinstance(manager, contextlib.AsyncExitStack):
                yield manager
            elif type(manager).__module__ == "contextlib":
                yield from _open_stacks(getattr(manager, "gen", None))


def generators_and_stacks(task: Task) -> Iterator[object]:
    """The generators whose step a task is taking, and the exit stacks that it is inside."""
    for step in _coroutines(task):
        if isinstance(step, AsyncGeneratorType):
            yield step
        yield from _open_stacks(step)
