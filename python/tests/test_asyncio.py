"""What is particular to asyncio. The rest is the same code as the blocking client."""

import asyncio
from contextlib import suppress

import blocking
import pytest
from cluster import Cluster
from conftest import fill, numbers

from anabranch import Client, UnfinishedBatchError, aio


def test_the_blocking_client_is_up_to_date() -> None:
    assert (blocking.PACKAGE / "blocking.py").read_text() == blocking.blocking(), "run tools/blocking.py"


def test_tasks_write_in_the_order_of_asking_through_a_full_buffer(
    cluster: Cluster, client: Client, stream: str
) -> None:
    async def main() -> None:
        writer = await (await aio.connect(cluster.address, write_buffer_bytes=20_000)).writer(stream)

        async def save(number: int) -> None:
            await (await writer.write("key", str(number))).wait()

        await asyncio.gather(*map(save, range(2000)))

    asyncio.run(main())
    assert numbers(client, stream) == list(range(2000))


def test_reads_that_are_cancelled_or_time_out_lose_nothing(cluster: Cluster, stream: str) -> None:
    async def main() -> None:
        client = await aio.connect(cluster.address)
        reader, writer = await client.reader(stream), await client.writer(stream)
        with pytest.raises(TimeoutError):
            await reader.read(timeout=0.01)
        for number in range(20):
            reading = asyncio.create_task(reader.read())
            for _ in range(number):
                await asyncio.sleep(0)
            await writer.write("key", str(number))
            if number % 2:
                await writer.flush()
            reading.cancel()
            events = []
            with suppress(asyncio.CancelledError):
                events = await reading
            assert [int(event.data) for event in events or await reader.read()] == [number]

    asyncio.run(main())


def test_a_stage_cancelled_in_a_batch_commits_none_of_it(
    cluster: Cluster, client: Client, stream: str, output: str
) -> None:
    async def work(stage: aio.Stage, half_way: asyncio.Event | None) -> None:
        async for batch in stage:
            for event in batch:
                await batch.write(output, event.key, event.data)
                if event.data == b"20" and half_way:
                    half_way.set()
                    await asyncio.Future()
                if event.data == b"49":
                    stage.stop()

    async def main() -> None:
        stage = (await aio.connect(cluster.address)).stage(stream, source=stream, commit_every=0.000_001)
        half_way = asyncio.Event()
        first = asyncio.create_task(work(stage, half_way))
        await half_way.wait()
        first.cancel()
        await work(stage, None)

    fill(client, stream, range(50))
    asyncio.run(main())
    assert numbers(client, output) == list(range(50))


@pytest.mark.parametrize("fate", ["cancelled", "left running", "never awaited"])
def test_a_write_that_has_not_ended_keeps_its_batch_from_being_committed(
    cluster: Cluster, client: Client, stream: str, output: str, fate: str
) -> None:
    async def main() -> None:
        stage = (await aio.connect(cluster.address)).stage(stream, source=stream)
        tasks = []
        async for batch in stage:
            for event in batch:
                write = batch.write(output, event.key, event.data)
                if fate == "never awaited":
                    write.close()
                    continue
                tasks.append(asyncio.create_task(write))
                if fate == "cancelled":
                    tasks[-1].cancel()
            stage.stop()

    fill(client, stream, range(1))
    with pytest.raises(UnfinishedBatchError):
        asyncio.run(main())
    stage = client.stage(stream, source=stream)
    for batch in stage:
        assert [event.data for event in batch] == [b"0"]
        stage.stop()


def test_one_client_serves_one_loop_after_another(cluster: Cluster, client: Client, stream: str) -> None:
    shared = asyncio.run(aio.connect(cluster.address))

    async def commit(number: int) -> None:
        async with await shared.transaction() as txn:
            await txn.write(stream, "key", str(number))

    for number in range(3):
        asyncio.run(commit(number))
    assert numbers(client, stream) == [0, 1, 2]
