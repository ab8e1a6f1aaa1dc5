"""Finds a loop over a copy of a batch that an exception has ended.

A loop over `list(batch)` makes the same calls whether it filters out the remaining events or never gets to
them. So once a copy may exist, `ExceptionLog` records exceptions, and this holds them against the bytecode.
"""

import dis
import sys
from functools import lru_cache
from itertools import islice, pairwise, takewhile
from types import CodeType
from typing import NamedTuple

from ._native import ExceptionLog


class _Loop(NamedTuple):
    """A `for` loop: its offsets, those at which the handlers around it begin, and its variables."""

    whole: range
    handlers: frozenset[int]
    targets: frozenset[str]
    names: frozenset[str]


def is_copying() -> bool:
    """Whether the calling generator feeds a call or a comprehension, as against a `for` statement."""
    frame = sys._getframe(1).f_back
    while frame and frame.f_code.co_name == "<genexpr>":
        frame = frame.f_back
    return frame is not None and frame.f_lasti not in _for_statements(frame.f_code)


def find_ended_loop(log: ExceptionLog) -> str | None:
    """Closes the log, and gives the place of an exception that has left a loop with events unvisited."""
    trails, visits = log.close()
    ended, contained = [], set()
    for code, origin, steps, exit_offset in trails:
        for index, (offset, raised) in enumerate(steps):
            if raised and (loop := _working_loop(code, origin, offset, raised[1], raised[2])):
                end = next((it for it in range(index + 1, len(steps)) if steps[it][1]), len(steps))
                is_caught_outside = any(line in loop.handlers for line, _ in steps[index + 1 : end])
                if is_caught_outside or (end == len(steps) and _is_passed_on(code, offset, exit_offset)):
                    ended.append((raised[0], code, origin, offset, not loop.targets.isdisjoint(raised[1])))
                else:
                    # It cost one turn of this loop, whichever loops it left on its way here.
                    contained.add(raised[0])
    for moment, code, origin, offset, is_over_events in ended:
        _, time, thread, is_midway = moment
        if is_midway and moment not in contained:
            # A pool goes on visiting events after the loop over its results has ended.
            later = [it[2:] for it in visits if it[0] > time and (is_over_events or it[1] == thread)]
            if not _has_gone_on(code, origin, later):
                number = next(number for _, end, number in code.co_lines() if offset < end)
                return f"{code.co_filename}:{number}"
    return None


def _is_passed_on(code: CodeType, raised_at: int, exit_offset: int | None) -> bool:
    """Whether a frame ended by its last exception."""
    raises = (it.offset for it in _instructions(code) if it.opname in ("RERAISE", "RAISE_VARARGS"))
    return exit_offset is not None and (exit_offset == raised_at or exit_offset in raises)


def _has_gone_on(code: CodeType, origin: int | None, visits: list[tuple[CodeType, int]]) -> bool:
    """Whether these visits may be the rest of the work. One look outside a loop, as at `copy[-1]`, is not."""
    if len(visits) == 1 and visits[0][0] is code:
        return any(visits[0][1] in loop.whole and origin not in loop.whole for loop in _loops(code))
    return bool(visits)


def _working_loop(
    code: CodeType, origin: int | None, offset: int, items: list[str], handles: list[str]
) -> _Loop | None:
    """The loop around `offset` that goes through the events, or through what was made of them."""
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
    loops, instructions = [], _instructions(code)
    for index, instruction in enumerate(instructions):
        if instruction.opname == "FOR_ITER":
            start, end = instructions[index - 1].offset + 1, instruction.argval
            body = [it for it in islice(instructions, index + 1, None) if it.offset < end]
            stores = takewhile(lambda it: it.opname.startswith(("STORE_", "UNPACK_", "NOT_TAKEN")), body)
            handlers = _handlers(code, instruction.offset)
            loops.append(_Loop(range(start, end), handlers, _names(list(stores)), _names(body)))
    return loops


@lru_cache
def _for_statements(code: CodeType) -> frozenset[int]:
    """The offsets at which they take their next value. A comprehension's turn ends by adding an element."""
    pairs = list(pairwise(_instructions(code)))
    adds = "LIST_APPEND", "SET_ADD", "MAP_ADD"
    collecting = {jump.argval for add, jump in pairs if add.opname in adds and jump.opname.startswith("JUMP")}
    # In Python 3.12, a loop that has become hot gives an offset in the cache after its instruction.
    heads = [
        range(before.offset + 1, after.offset)
        for (before, it), (_, after) in pairwise(pairs)
        if it.opname == "FOR_ITER"
    ]
    return frozenset(offset for head in heads if collecting.isdisjoint(head) for offset in head)


def _handlers(code: CodeType, offset: int) -> frozenset[int]:
    """Where the first line is of each handler that an exception at `offset` can reach."""
    instructions, targets = _instructions(code), list[int]()
    if sys.version_info >= (3, 11):
        table = vars(dis.Bytecode(code))["exception_entries"]
        while around := [
            it.target for it in table if it.start <= offset < it.end and it.target not in targets
        ]:
            targets.append(offset := around[0])
    else:
        blocks = (it for it in instructions if it.opname.startswith("SETUP_") and it.arg is not None)
        targets += [it.argval for it in blocks if it.offset < offset < it.argval]
    lined = {it for start, end, number in code.co_lines() if number is not None for it in range(start, end)}
    stops = [it.offset for it in instructions if it.offset in lined or it.opname == "RERAISE"]
    return frozenset(next((it for it in stops if it >= target), target) for target in targets)


@lru_cache
def _instructions(code: CodeType) -> list[dis.Instruction]:
    return [it for it in dis.get_instructions(code) if it.opname != "EXTENDED_ARG"]


def _names(instructions: list[dis.Instruction]) -> frozenset[str]:
    """Of the variables that they use. From Python 3.13 on, one instruction may use two."""
    kinds = "_FAST", "_NAME", "_GLOBAL", "_DEREF"
    used = [it.argval for it in instructions if any(kind in it.opname for kind in kinds)]
    return frozenset(name for it in used for name in (it if isinstance(it, tuple) else [it]))
