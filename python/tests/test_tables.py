"""Headers, tombstones, compaction, reading by key or time, and changes that need force."""

import asyncio
import time
from datetime import datetime, timezone

import pytest
from cluster import Cluster
from conftest import fill, wait_until

import anabranch
from anabranch import aio


def test_a_key_is_read_from_a_time(client: anabranch.Client, stream: str) -> None:
    with client.writer(stream) as writer:
        for second in range(8):
            writer.write(str(second % 2), str(second), time=second)
        with pytest.raises(ValueError, match="not a time"):
            writer.write("0", "never", time=float("nan"))
    starts: list[str | float | datetime] = [
        4,
        datetime.fromtimestamp(4, timezone.utc),
        client.position_at(stream, 4),
    ]
    for start in starts:
        assert [event.data for event in client.reader(stream, start=start, until="tail", key="0")] == [
            b"4",
            b"6",
        ]


def test_a_compacted_stream_keeps_each_keys_latest_event(client: anabranch.Client, stream: str) -> None:
    client.start_compaction(stream)
    assert client.describe_stream(stream).is_compacted
    with client.writer(stream) as writer:
        for _ in range(4):
            writer.write("gone", bytes(1 << 20))
        writer.write("gone", anabranch.TOMBSTONE)
        writer.write("empty", "")
    wait_until(lambda: len(list(client.reader(stream, until="tail"))) == 2)
    assert {it.key: it.is_tombstone for it in client.reader(stream, until="tail")} == {
        b"gone": True,
        b"empty": False,
    }
    assert client.latest(stream, "gone") is None
    assert client.latest(stream, "empty") is not None


def test_a_stream_that_a_stage_reads_is_deleted_only_by_force(client: anabranch.Client, stream: str) -> None:
    fill(client, stream, range(1))
    batches = iter(client.stage(stream, source=stream))
    next(batches)
    with pytest.raises(anabranch.InUseError):
        client.delete_stream(stream)
    client.delete_stream(stream, force=True)


def test_a_slow_loop_over_a_backlog_lets_other_tasks_run(
    cluster: Cluster, client: anabranch.Client, stream: str
) -> None:
    fill(client, stream, range(50))
    read: list[int] = []
    noticed: set[int] = set()

    async def notice() -> None:
        while True:
            noticed.add(len(read))
            await asyncio.sleep(0)

    def work(event: anabranch.Event) -> None:
        time.sleep(0.001)
        read.append(int(event.data))

    async def main() -> None:
        other = asyncio.create_task(notice())
        async for event in await (await aio.connect(cluster.address)).reader(stream, until="tail"):
            work(event)
        other.cancel()

    asyncio.run(main())
    assert read == list(range(50))
    assert noticed >= set(read)
