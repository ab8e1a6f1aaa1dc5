"""A time is a start, and the target of a reset, as it is for a reader."""

import asyncio
from datetime import datetime, timezone

import pytest
from cluster import Cluster

import anabranch
from anabranch import aio


def at(second: int) -> datetime:
    return datetime.fromtimestamp(second, timezone.utc)


def fill(client: anabranch.Client, stream: str) -> None:
    with client.writer(stream) as writer:
        for second in range(1, 6):
            writer.write("card", str(second), time=second)


def test_a_stage_starts_at_a_time_and_is_reset_to_another(
    cluster: Cluster, client: anabranch.Client, stream: str
) -> None:
    async def add_up() -> int:
        stage, total = (await aio.connect(cluster.address)).stage(stream, source=stream, start=at(4)), 0
        async for batch in stage:
            for event in batch:
                total = int(batch.state.get(event.key, b"0")) + int(event.data)
                batch.state[event.key] = str(total)
                if event.data == b"5":
                    stage.stop()
        return total

    fill(client, stream)
    assert asyncio.run(add_up()) == 4 + 5
    client.reset_group(stream, at(3), state="clear")
    assert asyncio.run(add_up()) == 3 + 4 + 5


def test_a_sink_starts_at_a_time(client: anabranch.Client, stream: str) -> None:
    fill(client, stream)
    sink, rows = client.sink(stream, source=stream, slots=1, start=at(4)), [""]
    seen: list[bytes] = []
    for batch in sink:
        events, rows = batch.advance(rows)
        seen += [event.data for event in events]
        if b"5" in seen:
            sink.stop()
    assert seen == [b"4", b"5"]


def test_a_time_in_milliseconds_is_refused(client: anabranch.Client, stream: str) -> None:
    milliseconds = 1_800_000_000_000
    with client.writer(stream) as writer:
        with pytest.raises(ValueError, match="wrong unit"):
            writer.write("card", "refused", time=milliseconds)
        writer.write("card", "stored", time=milliseconds / 1000)
    assert [event.data for event in client.reader(stream, until="tail")] == [b"stored"]
    with pytest.raises(ValueError, match="wrong unit"):
        client.reader(stream, start=milliseconds, until="tail")
