"""Going on with another number of shares. These never wait, so they serve asyncio programs too."""

from collections.abc import Iterable

from . import _native


def join_positions(positions: Iterable[str]) -> str:
    """One position with the keys of all these. Refused if two of them disagree about a key."""
    return _native.join_positions(list(positions))


def divide_position(position: str, shares: int) -> list[str]:
    """A position for each of so many equal shares, from a cut or a position that covers every key."""
    return _native.divide_position(position, shares)
