"""Finds a loop over a copy of a batch that an exception has ended.

A loop over `list(batch)` makes the same calls whether it filters out the remaining events or never gets to
them. So once a copy may exist, `ExceptionLog` records exceptions, and this holds them against the bytecode.
"""

import dis
from functools import lru_cache
from itertools import islice, takewhile
from types import CodeType
from typing import NamedTuple

from ._native import ExceptionLog


class _Loop(NamedTuple):
    """A `for` loop: the offsets at which it takes its next value, and all of its offsets."""

    head: range
    whole: range
    targets: frozenset[str]
    names: frozenset[str]


def find_ended_loop(log: ExceptionLog) -> str | None:
    """Closes the log, and gives the place of an exception that has ended a loop over its batch's work."""
    for code, origin, steps in log.close():
        for index, (offset, holders) in enumerate(steps):
            if holders and (loop := _working_loop(code, origin, offset, *holders)):
                # Handlers come after the loop's head, and to begin it afresh takes a line before that.
                later = (steps[it] for it in range(index + 1, len(steps)))
                lines = (line for line, raised in later if not raised and line < loop.head.stop)
                if next(lines, -1) not in loop.head:
                    number = next(number for _, end, number in code.co_lines() if offset < end)
                    return f"{code.co_filename}:{number}"
    return None


def _working_loop(
    code: CodeType, origin: int | None, offset: int, items: list[str], handles: list[str]
) -> _Loop | None:
    """The loop around `offset` that goes through the events or timers, or through what was made of them."""
    around = [loop for loop in _loops(code) if offset in loop.whole]
    if over_items := [loop for loop in around if loop.targets.intersection(items)]:
        return over_items[0]
    # Only the function that made the copy, and its callers, are known to work on all of it. A loop that they
    # were in already, such as the stage's own, is not over the copy.
    later = [loop for loop in around if origin is not None and origin not in loop.whole]
    return later[0] if later and later[0].names.intersection(handles) else None


@lru_cache
def _loops(code: CodeType) -> list[_Loop]:
    """Outer ones come first."""
    loops, instructions = [], [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]
    for index, instruction in enumerate(instructions):
        if instruction.opname == "FOR_ITER":
            start, end = instructions[index - 1].offset + 1, instruction.argval
            body = [it for it in islice(instructions, index + 1, None) if it.offset < end]
            stores = takewhile(lambda it: it.opname.startswith(("STORE_", "UNPACK_", "NOT_TAKEN")), body)
            head = range(start, instruction.offset + 1)
            loops.append(_Loop(head, range(start, end), _names(list(stores)), _names(body)))
    return loops


def _names(instructions: list[dis.Instruction]) -> frozenset[str]:
    """Of the variables that they use. From Python 3.13 on, one instruction may use two."""
    kinds = "_FAST", "_NAME", "_GLOBAL", "_DEREF"
    used = [it.argval for it in instructions if any(kind in it.opname for kind in kinds)]
    return frozenset(name for it in used for name in (it if isinstance(it, tuple) else [it]))
