"""Finds a transaction's failed or cancelled write that the program does not know of.

The task that awaited the write was told. But the exception may have ended that task, or one that awaited it,
and lie there unseen.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from .errors import _causes

# Each wrapper, such as `wait_for`, takes a turn or two of the event loop to pass an exception on.
_TURNS_FOR_WRAPPERS = 16


class WriteFailures:
    """One transaction's. `on_unseen` must keep it from committing."""

    def __init__(self, on_unseen: Callable[[], None]) -> None:
        self._on_unseen = on_unseen
        self._errors: dict[int, BaseException] = {}
        self._tasks = set[asyncio.Task[Any]]()
        self._loops_listed = set[asyncio.AbstractEventLoop]()

    def add(self, error: BaseException) -> None:
        """Keeps every task that it may reach. Thousands may fail at once, so those are listed once a turn."""
        if isinstance(error, GeneratorExit):
            return
        self._errors[id(error)] = error
        if (loop := asyncio.get_running_loop()) not in self._loops_listed:
            self._loops_listed.add(loop)
            loop.call_soon(self._loops_listed.discard, loop)
            self._tasks |= asyncio.all_tasks()

    def unseen_tasks(self) -> list[asyncio.Task[Any]]:
        """Those that are running, or whose exception nothing has taken. asyncio has no public way to ask."""
        return [it for it in self._tasks if not it.done() or getattr(it, "_log_traceback", True)]

    async def check(self, tasks: list[asyncio.Task[Any]]) -> None:
        """Takes the tasks that were unseen when the program decided to commit."""
        for _ in range(_TURNS_FOR_WRAPPERS if tasks else 0):
            await asyncio.sleep(0)
        # `exception()` would keep asyncio from logging an exception that has nothing to do with this.
        errors = (it for task in tasks if (it := getattr(task, "_exception", None)) is not None)
        # A cancellation need not be among the causes of what made it, as in a `TaskGroup`.
        is_any_suspect = any(isinstance(it, asyncio.CancelledError) for it in self._errors.values())
        if any(is_any_suspect or id(it) in self._errors for error in errors for it in _causes(error)):
            self._on_unseen()
