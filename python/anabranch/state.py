"""A stage's keyed state. Nothing here waits for the cluster, so it is the same with asyncio and without."""

from collections.abc import Iterator, MutableMapping
from typing import Any, TypeVar, overload

from . import _native

_T = TypeVar("_T")


class State(MutableMapping[bytes, bytes]):
    """The state of the keys that a worker holds, as a dictionary. Text is stored as UTF-8.

    Changes commit with the stage's output and position, roll back with them, and follow their keys to other
    workers. Use the key of the event or timer in hand. Any other is refused unless this worker happens to
    hold it. If a change fails, its batch is unfinished and cannot be committed, as when a write fails.
    """

    def __init__(self, native: _native.State) -> None:
        self._native = native
        self._failed_changes = 0

    @overload
    def get(self, key: bytes | str, /) -> bytes | None: ...
    @overload
    def get(self, key: bytes | str, /, default: bytes | _T) -> bytes | _T: ...
    def get(self, key: bytes | str, /, default: Any = None) -> Any:
        """The key's value, or else `default`."""
        value = self._native.get(key)
        return default if value is None else value

    def put(self, key: bytes | str, value: bytes | str, *, ttl: float | None = None) -> None:
        """Sets the key's value. With a `ttl`, it is deleted so long after `now`, unless it is put again."""
        try:
            self._native.put(key, value, ttl)
        except BaseException:
            self._failed_changes += 1
            raise

    __setitem__ = put

    def set_timer(self, key: bytes | str, time: float) -> None:
        """Has the key's holder get a `Timer` in `batch.timers`, exactly once, when its clock comes to `time`.

        That is in seconds since 1970. Setting the same time again changes nothing.
        """
        self._change(self._native.set_timer, key, time)

    def cancel_timer(self, key: bytes | str, time: float) -> None:
        """Removes a timer. It is too late for one that is in the present batch."""
        self._change(self._native.cancel_timer, key, time)

    @property
    def now(self) -> float:
        """The worker's clock when it gave out this batch. No value expires during a batch."""
        return self._native.now()

    def __getitem__(self, key: bytes | str) -> bytes:
        value = self._native.get(key)
        if value is None:
            raise KeyError(key)
        return value

    def __delitem__(self, key: bytes | str) -> None:
        """Deletes the key's value. Its timers stay."""
        if self._native.get(key) is None:
            raise KeyError(key)
        self._change(self._native.delete, key)

    def __iter__(self) -> Iterator[bytes]:
        """The keys that have values, in the order of their hashes. The loop may change state as it goes."""
        key = None
        while found := self._native.next_after(key):
            key = found[0]
            yield key

    def __len__(self) -> int:
        """It counts the keys one by one."""
        return sum(1 for _ in self)

    def __bool__(self) -> bool:
        return self._native.next_after(None) is not None

    def _change(self, change: Any, *arguments: object) -> None:
        try:
            change(*arguments)
        except BaseException:
            self._failed_changes += 1
            raise
