"""Notices a stage that works on a copy of its batch, where an exception could skip events unseen.

Only a loop over the batch itself shows that it has reached its end. So outside such a loop, a program may
read an event only if it holds no other of that batch, as with a loop's variable. It then has none to skip.
"""

import sys
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from . import values


def _references(items: Sequence[object]) -> list[int]:
    return list(map(sys.getrefcount, items))


# The count of an object that nothing holds but its list.
[_ONLY_LISTED] = _references([object()])


def _is_copied(items: Sequence[object]) -> bool:
    return len(items) - _references(items).count(_ONLY_LISTED) > 1


class Timer(values.Timer):
    """Tells when it is read, as an event does."""

    _on_read: Callable[[], None] | None = None

    @property
    def key(self) -> Any:
        return self[0]

    @property
    def time(self) -> Any:
        return self[1]

    def __getitem__(self, index: Any) -> Any:
        if self._on_read:
            self._on_read()
        return super().__getitem__(index)

    def __iter__(self) -> Iterator[Any]:
        return iter(self[:])

    def __reduce__(self) -> tuple[Any, ...]:
        return values.Timer, self[:]

    def _watch(self, on_read: Callable[[], None]) -> None:
        self._on_read = on_read


class CopyWatch:
    """Watches one batch's events or timers, while no loop over them runs."""

    def __init__(self) -> None:
        self.has_seen_read = False
        self._items: Sequence[object] = ()

    def on_loop_begun(self) -> None:
        self._items = ()

    def on_loops_ended(self, items: Sequence[Any]) -> None:
        if not _is_copied(items):
            return
        self._items = items
        # An event that the program keeps must not keep its whole batch.
        own = weakref.ref(self)

        def on_read() -> None:
            if (watch := own()) and not watch.has_seen_read and _is_copied(watch._items):
                watch.has_seen_read = True

        for item in items:
            item._watch(on_read)
