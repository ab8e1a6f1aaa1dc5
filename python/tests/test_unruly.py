"""An application that misuses its stage at random, and must still book each transfer whole and once.

It joins two sources, keeps balances, sets timers and has dead letters. It overlaps tasks and threads, cancels
writes at any await or before the first, swallows errors, and takes signals.
"""

import asyncio
import random
import signal
from contextlib import suppress

import pytest
from cluster import Cluster
from conftest import fill, new_stream, numbers

from anabranch import Client, Event, RefusedError, aio

TRANSFERS, KEYS, MISDEEDS = 200, 7, 30


class SignalError(BaseException):
    pass


class Application:
    def __init__(self, client: Client, seed: int) -> None:
        self.sources = [new_stream(client) for _ in range(2)]
        self.debits, self.credits, self.receipts, self.failed = (new_stream(client) for _ in range(4))
        self.random, self.misdeeds = random.Random(seed), 0
        self.tasks: list[asyncio.Task[None]] = []

    def misbehaves(self) -> bool:
        does = self.misdeeds < MISDEEDS and self.random.random() < 0.004
        self.misdeeds += does
        return does

    async def dawdle(self) -> None:
        for _ in range(self.random.randrange(3)):
            await asyncio.sleep(0)

    async def write(self, batch: aio.Batch, stream: str, key: bytes, data: bytes) -> None:
        task = asyncio.create_task(batch.write(stream, key, data))
        if self.misbehaves():
            await self.dawdle()
            task.cancel()
        await asyncio.gather(task, return_exceptions=True)

    async def book(self, batch: aio.Batch, event: Event) -> None:
        await self.dawdle()
        batch.state[event.key] = str(int(batch.state.get(event.key, b"0")) + 1)
        await asyncio.to_thread(batch.state.set_timer, event.key, int(event.data))
        await asyncio.gather(
            *(self.write(batch, it, event.key, event.data) for it in (self.debits, self.credits))
        )

    async def reject(self, batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, self.failed, on=ValueError):
            self.tasks.append(asyncio.create_task(self.book(batch, event)))
            await (self.dawdle() if self.misbehaves() else self.tasks[-1])
            raise ValueError

    async def work(self, batch: aio.Batch) -> None:
        for event in batch:
            if self.misbehaves():
                signal.raise_signal(signal.SIGUSR1)
            if int(event.data) % 9:
                self.tasks.append(asyncio.create_task(self.book(batch, event)))
                continue
            # At first its blocks never wait for the other tasks.
            if self.misdeeds > 3 and not self.misbehaves():
                await asyncio.gather(*self.tasks, return_exceptions=True)
            with suppress(RefusedError):
                await self.reject(batch, event)
        for timer in batch.timers:
            await self.write(batch, self.receipts, timer.key, b"%d" % timer.time)

    async def run(self, address: str) -> None:
        """Returns once the stage has been stopped with all its input committed."""
        client = await aio.connect(address)
        while True:
            stage = client.stage(self.debits, source=self.sources, name="only")
            asyncio.get_running_loop().call_later(0.5, stage.stop)
            with suppress(RefusedError):
                async for batch in stage:
                    with suppress(SignalError):
                        await self.work(batch)
                    await asyncio.gather(*self.tasks, return_exceptions=True)
                    self.tasks.clear()
                return
            self.misdeeds += 1


@pytest.mark.parametrize("seed", range(2))
def test_an_unruly_application_books_each_transfer_whole_and_once(
    cluster: Cluster, client: Client, seed: int
) -> None:
    def interrupt(*_: object) -> None:
        raise SignalError

    application = Application(client, seed)
    for half, source in enumerate(application.sources):
        fill(client, source, range(half, TRANSFERS, 2), KEYS)
    group, keys = application.debits, [f"key-{it}" for it in range(KEYS)]

    def is_done() -> bool:
        has_read_all = any(it.name == group and it.lag_bytes == 0 for it in client.groups())
        return has_read_all and all((it := client.state_of(group, key)) and not it.timers for key in keys)

    usual = signal.signal(signal.SIGUSR1, interrupt)
    try:
        while not is_done():
            asyncio.run(application.run(cluster.address))
    finally:
        signal.signal(signal.SIGUSR1, usual)
    good = [it for it in range(TRANSFERS) if it % 9]
    for stream in application.debits, application.credits, application.receipts:
        assert sorted(numbers(client, stream)) == good
    assert sorted(numbers(client, application.failed)) == list(range(0, TRANSFERS, 9))
    for number, key in enumerate(keys):
        assert client.state_of(group, key) == (b"%d" % sum(it % KEYS == number for it in good), None, [])
