"""Waits for native calls in an asyncio event loop.

A call is polled only by the task that awaits it, so a task that is cancelled has taken no result.
"""

import asyncio
import itertools
import os
import weakref
from collections.abc import Coroutine, Generator
from typing import Any, TypeVar

from ._native import Bell, Call, timer_seconds
from .errors import WaitTimeoutError, _CallCancelledError

T = TypeVar("T")


class _Sleepers:
    """One loop's tasks that are waiting for a call, by ticket."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.bell = Bell()
        self.alarms: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.bell, self.answer)

    def answer(self) -> None:
        for ticket in self.bell.answer():
            self.wake(ticket)

    def wake(self, ticket: int) -> None:
        alarm = self.alarms.get(ticket)
        if alarm is not None and not alarm.done():
            alarm.set_result(None)


_sleepers = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Sleepers]()
_tickets = itertools.count()
os.register_at_fork(after_in_child=_sleepers.clear)


async def wait(call: Call[T], timeout: float | None = None) -> T:
    """Gives the call's result. A timeout or a cancellation cancels the call."""
    loop = asyncio.get_running_loop()
    sleepers = _sleepers.get(loop) or _sleepers.setdefault(loop, _Sleepers(loop))
    ticket = next(_tickets)
    timer = None
    expired = False

    def expire() -> None:
        nonlocal expired
        expired = True
        sleepers.wake(ticket)

    try:
        if timeout is not None:
            timeout = timer_seconds(timeout)
        while (result := call.poll(sleepers.bell, ticket)) is None:
            if expired:
                raise WaitTimeoutError
            if timeout is not None and timer is None:
                timer = loop.call_later(timeout, expire)
            sleepers.alarms[ticket] = loop.create_future()
            await sleepers.alarms[ticket]
        return result[0]
    except asyncio.CancelledError as cancelled:
        raise cancelled from _CallCancelledError()
    finally:
        call.cancel()
        sleepers.alarms.pop(ticket, None)
        if timer is not None:
            timer.cancel()


class Queued(Coroutine[Any, Any, None]):
    """Waits for a call that has its place already, and that a later call would therefore run.

    A plain coroutine runs none of its code if its task is cancelled before it starts. This cancels the call.
    """

    def __init__(self, call: Call[Any]) -> None:
        self._call = call
        self._waiting = wait(call)

    def __await__(self) -> Generator[Any, None, None]:
        return self._waiting.__await__()

    def send(self, value: Any) -> Any:
        return self._waiting.send(value)

    def throw(self, *exception: Any) -> Any:
        self._call.cancel()
        return self._waiting.throw(*exception)

    def close(self) -> None:
        self._call.cancel()
        self._waiting.close()
