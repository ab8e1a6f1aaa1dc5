"""Plain descriptions of what is in the store."""

from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

from ._native import Event

Outcome = Literal["open", "preparing", "committing", "committed", "aborted", "forgotten"]
"""A transaction's state.

One that is preparing has been asked to commit, and may still abort. One that is committing cannot.
One that is forgotten ended too long ago for the store to say how.
"""


class Autoscale(NamedTuple):
    """Splits and merges a stream's segments, so that each takes about `events_per_s`.

    A rise is followed within `react_s` seconds, and a fall within twice that.
    """

    min_segments: int
    max_segments: int
    events_per_s: float
    react_s: int = 15


class WriteCounts(NamedTuple):
    """How many events a named writer stored, and how many it skipped as stored under its name already.

    `uncounted` is how many it has accepted that are not known to be either, such as those on their way. After
    a flush that is 0, unless an answer went astray while eight other openings of the name stored events.
    """

    stored: int
    skipped: int
    uncounted: int = 0


class Timer(NamedTuple):
    """A timer that has fired, with the time that it was set for."""

    key: bytes
    time: float


class Skip(NamedTuple):
    """An event that a group will pass over.

    With `may_be_stored`, the group may be a sink's, which could have the event already. Look in its database.
    """

    event: Event
    may_be_stored: bool


class KeyState(NamedTuple):
    """What a group has committed for one key. `value` is None if it has only timers."""

    value: bytes | None
    expires_at: float | None
    timers: list[float]


@dataclass(frozen=True)
class StreamInfo:
    """A stream's shape and settings, and its size and traffic as last reported.

    `bytes` is what can be read. `stored_bytes` is what the stream takes in long-term storage, or None
    if that is not known yet.
    """

    name: str
    segments: int
    epoch: int
    bytes: int
    stored_bytes: int | None
    events_per_s: float
    retain_seconds: float | None
    retain_bytes: int | None
    autoscale: Autoscale | None
    is_compacted: bool = False


@dataclass(frozen=True)
class MemberInfo:
    """One worker of a stage, with the lag of the keys that it holds.

    `last_commit` is in seconds since 1970, or None if the cluster has none on record.
    """

    name: str
    lag_bytes: int
    lag_seconds: int
    last_commit: float | None


@dataclass(frozen=True)
class GroupInfo:
    """A stage's reader group. `lag_bytes` estimates what lies past its committed position.

    `lag_events` is the same in events, or None if their size is not known yet. The oldest of them has waited
    for at least `lag_seconds`. `sources` has every stream that it reads, of which `stream` is the first.
    `workers` describes each of `members`. `skipped` has the ids of the events that it is yet to pass over.
    `loading_from` is the stream that its state is being loaded from, if any.
    """

    name: str
    stream: str
    lag_bytes: int
    members: tuple[str, ...]
    lag_events: int | None = field(default=None, compare=False)
    lag_seconds: int = field(default=0, compare=False)
    sources: tuple[str, ...] = field(default=(), compare=False)
    has_state: bool = False
    workers: tuple[MemberInfo, ...] = field(default=(), compare=False)
    skipped: tuple[str, ...] = ()
    loading_from: str | None = None


def _stream_info(summary: dict[str, Any]) -> StreamInfo:
    retention, autoscale = summary["settings"]["retention"], summary["settings"]["autoscale"]
    age = retention["age"]
    fields = ("name", "segments", "epoch", "bytes", "stored_bytes", "events_per_s")
    return StreamInfo(
        **{name: summary[name] for name in fields},
        retain_seconds=age and age["secs"] + age["nanos"] / 1e9,
        retain_bytes=retention["bytes"],
        autoscale=autoscale and Autoscale(**autoscale),
        is_compacted=summary["compaction"] is not None,
    )


def _group_info(group: dict[str, Any]) -> GroupInfo:
    members = tuple(member["name"] for member in group["members"])
    sources = tuple(source["stream"] for source in [group, *group["other_sources"]])
    plain = {name: group[name] for name in ("name", "stream", "lag_bytes", "lag_events", "lag_seconds")}
    return GroupInfo(
        **plain,
        loading_from=group["loading_from"],
        members=members,
        sources=sources,
        has_state=group["changelog"] is not None,
        workers=tuple(map(_member_info, group["members"])),
        skipped=tuple(f"{it['segment']:016x}-{it['offset']:016x}" for it in group["skipped"]),
    )


def _member_info(member: dict[str, Any]) -> MemberInfo:
    last_commit = member["last_commit"] and member["last_commit"] / 1e6
    return MemberInfo(member["name"], member["lag_bytes"], member["lag_seconds"], last_commit)
