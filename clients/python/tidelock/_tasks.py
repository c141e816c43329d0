"""What asyncio does not tell about tasks. If its insides change, these find less, but do not fail.

A thousand leases may fall into doubt together, so each answer is kept for one turn of the loop.
"""

import asyncio
import contextlib
import functools
import gc
from collections.abc import Iterator
from types import FrameType, MethodType
from typing import Any

Task = asyncio.Task[Any]
_WAIT_FOR = getattr(asyncio.wait_for, "__code__", None)
_END_OF_GROUP = getattr(asyncio.TaskGroup.__aexit__, "__code__", None)


def _coroutines(task: object) -> Iterator[Any]:
    """Those that a task is suspended in, from the outermost."""
    step = task.get_coro() if isinstance(task, asyncio.Task) else None
    while getattr(step, "cr_frame", None):
        yield step
        step = getattr(step, "cr_await", None)


def _awaited_in(frame: FrameType) -> list[object]:
    if frame.f_code is _WAIT_FOR:
        return [frame.f_locals.get("fut")]
    if frame.f_code is _END_OF_GROUP:
        return list(getattr(frame.f_locals.get("self"), "_tasks", ()))
    return []


@functools.cache
def awaited_by(task: Task) -> frozenset[Task]:
    """The tasks that its cancellation reaches: by `await`, `gather`, `wait_for` or a TaskGroup."""
    task.get_loop().call_soon(awaited_by.cache_clear)
    found: set[object] = set()
    todo: list[object] = [task]
    while todo:
        future = todo.pop()
        if asyncio.isfuture(future) and not future.done() and future not in found:
            found.add(future)
            todo += [getattr(future, "_fut_waiter", None), *getattr(future, "_children", ())]
            for step in _coroutines(future):
                todo += _awaited_in(step.cr_frame)
    return frozenset(each for each in found - {task} if isinstance(each, asyncio.Task))


def _open_in(holder: object) -> Iterator[object]:
    """The context managers that a coroutine, or a manager of contextlib's, has yet to leave."""
    if isinstance(holder, contextlib.AsyncExitStack):
        methods = [each[-1] for each in getattr(holder, "_exit_callbacks", ())]
    else:
        methods = gc.get_referents(holder)  # `async with` keeps the method in its frame.
    for method in methods:
        if isinstance(method, MethodType) and getattr(method, "__name__", "") == "__aexit__":
            yield (manager := method.__self__)
            if type(manager).__module__ == "contextlib":
                yield from _open_in(getattr(manager, "gen", manager))


@functools.cache
def tasks_inside(loop: asyncio.AbstractEventLoop) -> dict[int, Task]:
    """By the id of each open context manager, the task whose `async with` will leave it."""
    loop.call_soon(tasks_inside.cache_clear)
    return {
        id(manager): task
        for task in asyncio.all_tasks(loop)
        for step in _coroutines(task)
        for manager in _open_in(step)
    }
