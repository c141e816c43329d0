"""Where a function can yield, and what is open there. Python tells that only in its bytecode."""

import bisect
import dis
import functools
from collections.abc import Iterator
from types import CodeType

_JUMPS = {*dis.hasjrel, *dis.hasjabs} - {dis.opmap["END_ASYNC_FOR"]}
_NO_NEXT = {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"}
_NO_NEXT |= {"RETURN_VALUE", "RETURN_CONST", "RAISE_VARARGS", "RERAISE"}
_VARIABLES = {*dis.haslocal, *dis.hasfree}


class Flow:
    """A place is the index of an instruction. An `async with` is known by its handler's place."""

    def __init__(self, code: CodeType) -> None:
        self._ops = ops = list(bytecode := dis.Bytecode(code))
        self._offsets = [op.offset for op in ops]
        self._handlers = {
            place: self._place(entry.target)
            for entry in getattr(bytecode, "exception_entries", ())
            for place in range(self._place(entry.start), self._place(entry.end - 1) + 1)
        }
        # The low bits of RESUME are 1 after a `yield`, and 3 after an `await`.
        self._yields = {
            i - 1 for i, op in enumerate(ops) if op.opname == "RESUME" and (op.arg or 0) & 3 == 1
        }

    def _place(self, offset: int) -> int:
        return bisect.bisect_right(self._offsets, offset) - 1

    def await_at(self, offset: int) -> int:
        """Where the await begins that a frame with this `f_lasti` is in."""
        place = self._place(offset)
        while place and self._ops[place].opname not in ("GET_AWAITABLE", "GET_ANEXT"):
            place -= 1
        return place

    def is_async_for(self, place: int) -> bool:
        return self._ops[place].opname == "GET_ANEXT"

    def _body(self, place: int) -> int | None:
        """If the await at `place` is that of an `async with`'s `__aenter__`, its body's start."""
        if (self._ops[place].opname, self._ops[place].arg) != ("GET_AWAITABLE", 1):
            return None
        place = self._place(next(op.argval for op in self._ops[place:] if op.opname == "SEND"))
        return place + (self._ops[place].opname == "END_SEND")

    def with_entered_at(self, place: int) -> int | None:
        return None if (body := self._body(place)) is None else self._handlers.get(body)

    def _handlers_of(self, place: int) -> list[int]:
        found = [place]
        while (handler := self._handlers.get(found[-1])) is not None and handler not in found:
            found.append(handler)
        return found[1:]

    def withs_around(self, place: int) -> Iterator[tuple[str, int]]:
        """Each open `async with`, by the variables in `async with name` and in `as name`."""
        handlers = self._handlers_of(place)
        for entry in range(place):
            if (body := self._body(entry)) and (handler := self._handlers.get(body)) in handlers:
                before = [op for op in self._ops[:entry] if op.opcode in _VARIABLES][-1:]
                for op, side in [(self._ops[body], 0), *((op, -1) for op in before)]:
                    yield op.argval[side] if isinstance(op.argval, tuple) else op.argval, handler

    def yields_inside(self, async_with: int) -> bool:
        return any(async_with in self._handlers_of(each) for each in self._yields)

    def yields_twice(self, one_turn: int | None) -> bool:
        """`one_turn` is an `async for` that is known to have only one, unless it begins anew."""
        again = self._yields if one_turn is None else {*self._yields, one_turn - 1}
        return any(self._reaches(each, again, one_turn) for each in self._yields)

    def yields_after(self, start: int) -> bool:
        return self._reaches(start, self._yields)

    def loops(self, start: int) -> bool:
        """Is this await in a loop, or before an `async for`? A `while` has its condition twice."""
        here = self._ops[start].opname, self._ops[start].positions
        same = {i for i, op in enumerate(self._ops) if (op.opname, op.positions) == here}
        return self._reaches(start, {*same, *filter(self.is_async_for, range(len(self._ops)))})

    def _reaches(self, start: int, goals: set[int], ended: int | None = None) -> bool:
        """Without an exception that leaves the statements around `start`, or ends its loop."""
        todo, seen = [start + 1], {start, *self._handlers_of(start)}
        while todo:
            if (place := todo.pop()) in goals:
                return True
            if place not in seen and place < len(self._ops):
                seen.add(place)
                if (op := self._ops[place]).opname not in _NO_NEXT and place != ended:
                    todo.append(place + 1)
                if op.opcode in _JUMPS:
                    todo.append(self._place(op.argval))
                todo += self._handlers_of(place)[:1]
        return False


flow_of = functools.lru_cache(maxsize=256)(Flow)
