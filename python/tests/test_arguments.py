"""No argument passes for one of another type, whose meaning may be the opposite."""

import asyncio
import math
from collections.abc import Callable
from typing import Any

import pytest
from cluster import Cluster
from conftest import fill

import anabranch
from anabranch import aio

NO_LIMITS = dict(retain_seconds=None, retain_bytes=None, autoscale=None)
WORKER = ("start", "max_batch_events", "member_timeout")
STAGE = (*WORKER, "commit_every", "transaction_timeout", "state_memory_bytes")

# Each takes a client, a stream and one keyword argument.
CALLS: list[tuple[Callable[..., object], tuple[str, ...]]] = [
    (lambda c, s, **it: c.configure_stream(s, **NO_LIMITS | it), ("retain_seconds", "retain_bytes")),
    (lambda c, s, **it: c.create_stream(f"{s}2", **it), ("segments", "retain_seconds", "retain_bytes")),
    (lambda c, s, rate: c.create_stream(f"{s}2", autoscale=anabranch.Autoscale(1, 8, rate)), ("rate",)),
    (lambda c, s, **it: c.start_compaction(s, **it), ("keep_tombstones",)),
    (lambda c, s, **it: c.scale_stream(s, **it), ("segments",)),
    (lambda c, s, **it: c.reset_group(s, **it), ("to",)),
    (lambda c, s, **it: c.reader(s, **it), ("start",)),
    (lambda c, s, share: c.reader(s, share=(share, 2)), ("share",)),
    (lambda c, s, **it: c.reader(s).read(**it), ("timeout",)),
    (lambda c, s, **it: c.position_at(s, **it), ("time",)),
    (lambda c, s, **it: c.writer(s).write("k", "v", **it), ("time",)),
    (lambda c, s, sequence: c.named_writer(s, "w").write(sequence, "k", "v"), ("sequence",)),
    (lambda c, s, **it: anabranch.divide_position(c.cut(s), **it), ("shares",)),
    (lambda c, s, **it: c.transaction(**it), ("timeout",)),
    (lambda c, s, **it: c.transaction().renew(**it), ("timeout",)),
    (lambda c, s, **it: c.commit(c.transaction().id, **it), ("participants",)),
    (lambda c, s, **it: c.abort(**it), ("txn",)),
    (lambda c, s, **it: next(iter(c.stage(s, source=s, **it))), STAGE),
    (lambda c, s, **it: next(iter(c.sink(s, source=s, **it))), (*WORKER, "slots")),
]


@pytest.mark.parametrize(("call", "name"), [(call, name) for call, names in CALLS for name in names])
def test_false_is_not_taken_for_zero(
    client: anabranch.Client, stream: str, call: Callable[..., object], name: str
) -> None:
    fill(client, stream, range(1))
    with pytest.raises(TypeError, match="not a bool"):
        call(client, stream, **{name: False})


@pytest.mark.parametrize("name", ["linger", "write_buffer_bytes", "write_deadline", "call_deadline"])
def test_false_is_no_setting_of_a_client(cluster: Cluster, name: str) -> None:
    setting: dict[str, Any] = {name: False}
    with pytest.raises(TypeError, match="not a bool"):
        anabranch.connect(cluster.address, **setting)


def test_false_is_not_a_time_to_live_that_ends_at_once(client: anabranch.Client, stream: str) -> None:
    fill(client, stream, range(1))
    for batch in client.stage(stream, source=stream):
        with pytest.raises(TypeError, match="not a bool"):
            batch.state.put("k", "v", ttl=False)
        break


def test_starting_compaction_never_stops_it(client: anabranch.Client, stream: str) -> None:
    client.start_compaction(stream)
    with pytest.raises(TypeError):
        client.start_compaction(stream, keep_tombstones=None)  # type: ignore[arg-type]
    assert client.describe_stream(stream).is_compacted


@pytest.mark.parametrize(("timeout", "error"), [(False, TypeError), ("5", TypeError), (math.nan, ValueError)])
def test_asyncio_checks_a_timeout_even_if_it_need_not_wait(
    cluster: Cluster, stream: str, timeout: float, error: type[Exception]
) -> None:
    async def flush() -> None:
        writer = await (await aio.connect(cluster.address)).writer(stream)
        await writer.flush(timeout)

    with pytest.raises(error):
        asyncio.run(flush())
