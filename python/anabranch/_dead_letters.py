"""Which exceptions make a dead letter: those that the program has named, unless the store caused them."""

import asyncio
import concurrent.futures
import multiprocessing
import queue

from ._native import CallWatch
from .errors import AnabranchError, RefusedError, WaitTimeoutError, _CallCancelledError

Named = type[Exception] | tuple[type[Exception], ...]

# The first three are one class from Python 3.11 on.
_TIMEOUTS = (
    TimeoutError,
    asyncio.TimeoutError,
    concurrent.futures.TimeoutError,
    multiprocessing.TimeoutError,
    queue.Empty,
)

# Python 3.10 has no groups, and a library may have brought its own.
_CATCH_ALLS = {"BaseException", "Exception", "BaseExceptionGroup", "ExceptionGroup"}


def require_named(on: object) -> None:
    """A catch-all would also match a mistake in the program, or an outage of anything that it calls."""
    kinds = on if isinstance(on, tuple) else (on,)
    if not kinds or not all(
        isinstance(it, type) and issubclass(it, Exception) and it.__name__ not in _CATCH_ALLS for it in kinds
    ):
        raise TypeError(
            "`or_dead_letter` needs the exceptions that mean a bad event, as in `on=(ValueError, KeyError)`; "
            "`Exception` and `ExceptionGroup` are too wide, since an outage would make letters of good events"
        )


def may_make_letter(error: BaseException, on: Named, earlier: BaseException | None, calls: CallWatch) -> bool:
    """It does, unless a call then proves overdue.

    `earlier` was being handled when the block began, and so is no cause of its failure.
    """
    causes = _causes(error, earlier)
    may_be_an_outage = any(isinstance(it, _TIMEOUTS) for it in causes) and calls.is_any_unanswered()
    return _is_named(error, on) and not may_be_an_outage and not any(map(_is_the_stores, causes))


def _is_named(error: BaseException, on: Named) -> bool:
    members = _members(error)
    return isinstance(error, on) or (bool(members) and all(_is_named(it, on) for it in members))


def _is_the_stores(error: BaseException) -> bool:
    """A plain `RefusedError` says that the request itself was wrong, which an event can be to blame for."""
    kinds = AnabranchError, WaitTimeoutError, _CallCancelledError
    return isinstance(error, kinds) and type(error) is not RefusedError


def _causes(error: BaseException, earlier: BaseException | None) -> list[BaseException]:
    """The exception, and all that led to it or that it groups."""
    causes = [error]
    for cause in causes:
        context = None if cause.__context__ is earlier else cause.__context__
        for inner in cause.__cause__, context, *_members(cause), *cause.args:
            if isinstance(inner, BaseException) and not any(inner is it for it in causes):
                causes.append(inner)
    return causes


def _members(error: BaseException) -> tuple[BaseException, ...]:
    """Those of a group of exceptions."""
    members = getattr(error, "exceptions", ())
    return members if isinstance(members, tuple) else ()
