"""A call takes its place when it is made, and belongs to its batch or dead-letter block."""

import asyncio
import builtins
import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from contextvars import copy_context
from types import FrameType
from typing import Any

import pytest
from cluster import Cluster
from conftest import fill, new_stream, numbers

import anabranch
from anabranch import AbortedError, AnabranchError, Client, Event, RefusedError, UnfinishedBatchError, aio

Work = Callable[[aio.Batch, Event], Awaitable[None]]
OneEvent = Callable[[Work], None]
# It has the classes of the store's errors too, which must make no letter even so.
NAMED = ValueError, AnabranchError, TimeoutError, asyncio.TimeoutError


@pytest.fixture
def one_event(cluster: Cluster, client: Client, stream: str) -> OneEvent:
    """Runs a stage for its only event, and stops it with a commit."""

    async def run(work: Work) -> None:
        stage = (await aio.connect(cluster.address)).stage(stream, source=stream)
        async for batch in stage:
            for event in batch:
                await work(batch, event)
            stage.stop()

    fill(client, stream, range(1))
    return lambda work: asyncio.run(run(work))


def test_a_stages_writes_keep_the_order_of_their_calls(
    one_event: OneEvent, client: Client, output: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        writes = [batch.write(output, "key", str(number)) for number in range(100)]
        await asyncio.gather(*reversed(writes))

    one_event(work)
    assert numbers(client, output) == list(range(100))


@pytest.mark.parametrize("turns", [0, 1])
def test_a_commit_does_not_overtake_the_first_write_to_a_stream(
    cluster: Cluster, client: Client, stream: str, output: str, turns: int
) -> None:
    async def main() -> None:
        txn = await (await aio.connect(cluster.address)).transaction()
        await txn.write(stream, "key", "-5")
        credit = asyncio.create_task(txn.write(output, "key", "5"))
        for _ in range(turns):
            await asyncio.sleep(0)
        await txn.commit()
        await credit

    asyncio.run(main())
    assert (numbers(client, stream), numbers(client, output)) == ([-5], [5])


@pytest.mark.parametrize("turns_before, turns_after", [(0, 0), (0, 1), (1, 0)])
def test_a_cancelled_write_aborts_its_transaction_though_it_is_made_again(
    cluster: Cluster, client: Client, stream: str, output: str, turns_before: int, turns_after: int
) -> None:
    async def main() -> None:
        async with await (await aio.connect(cluster.address)).transaction() as txn:
            await txn.write(stream if turns_before else output, "key", "0")
            task = asyncio.create_task(txn.write(output, "key", "1"))
            for _ in range(turns_before):
                await asyncio.sleep(0)
            assert task.cancel()
            for _ in range(turns_after):
                await asyncio.sleep(0)
            await txn.write(output, "key", "1")

    with pytest.raises(AbortedError):
        asyncio.run(main())
    assert numbers(client, output) == numbers(client, stream) == []


def test_a_write_that_is_cancelled_after_another_call_has_run_it_aborts_its_transaction(
    cluster: Cluster, client: Client, output: str
) -> None:
    async def main() -> None:
        async with await (await aio.connect(cluster.address)).transaction() as txn:
            first = txn.write(output, "key", "1")
            await txn.write(output, "key", "2")
            first.close()

    with pytest.raises(AbortedError):
        asyncio.run(main())
    assert numbers(client, output) == []


@pytest.mark.parametrize("end", ["commit", "hand_in"])
@pytest.mark.parametrize("is_missing", [True, False])
def test_a_commit_aborts_if_a_write_ahead_of_it_fails_after_it_was_asked_for(
    cluster: Cluster, client: Client, output: str, end: str, is_missing: bool
) -> None:
    async def main() -> None:
        txn = await (await aio.connect(cluster.address)).transaction()
        await txn.write(output, "key", "-5")
        credit = txn.write("missing", "key", "5") if is_missing else txn.write(output, bytes(1 << 20), "5")
        written, ended = await asyncio.gather(credit, getattr(txn, end)(), return_exceptions=True)
        assert isinstance(written, RefusedError) and isinstance(ended, AbortedError)

    asyncio.run(main())
    assert numbers(client, output) == []


@pytest.mark.parametrize("turns", [0, 1])
def test_a_write_whose_wrapper_is_cancelled_before_awaiting_it_aborts_its_transaction(
    cluster: Cluster, client: Client, output: str, turns: int
) -> None:
    async def limited(write: Awaitable[None]) -> None:
        async with asyncio.Semaphore(0):
            await write

    async def main() -> None:
        txn = await (await aio.connect(cluster.address)).transaction()
        with closing(txn.write(output, "key", "1")) as first:
            task = asyncio.create_task(limited(first))
            for _ in range(turns):
                await asyncio.sleep(0)
            task.cancel()
            await txn.write(output, "key", "1")
            await txn.commit()

    with pytest.raises(AbortedError):
        asyncio.run(main())
    assert numbers(client, output) == []


@pytest.mark.parametrize("has_ended", [False, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_write_that_fails_in_another_task_than_its_callers_aborts_its_transaction(
    cluster: Cluster, client: Client, output: str, has_ended: bool, is_wrapped: bool
) -> None:
    async def main() -> None:
        txn = await (await aio.connect(cluster.address)).transaction()
        await txn.write(output, "key", "-5")
        write = txn.write(output, bytes(1 << 20), "5")
        credit = asyncio.create_task(asyncio.wait_for(write, 60) if is_wrapped else write)
        if has_ended:
            await asyncio.wait([credit])
        with pytest.raises(AbortedError):
            await txn.commit()
        with pytest.raises(RefusedError):
            await credit

    asyncio.run(main())
    assert numbers(client, output) == []


def test_a_commit_follows_wrapped_writes(cluster: Cluster, client: Client, output: str) -> None:
    async def main() -> None:
        txn = await (await aio.connect(cluster.address)).transaction()
        await asyncio.gather(txn.write(output, "key", "1"))
        last = asyncio.create_task(asyncio.wait_for(txn.write(output, "key", "2"), 60))
        await txn.commit()
        await last

    asyncio.run(main())
    assert numbers(client, output) == [1, 2]


@pytest.mark.parametrize("form", ["wrapped", "unstarted", "inside", "nested", "refused"])
@pytest.mark.parametrize("end", ["commit", "hand_in"])
def test_a_transaction_never_goes_on_without_a_tasks_write(
    cluster: Cluster, client: Client, stream: str, output: str, form: str, end: str
) -> None:
    async def credit(txn: aio.Transaction, timeout: float) -> None:
        if form == "refused":
            await txn.write("missing", "key", "5")
        await asyncio.wait_for(txn.write(output, "key", "5"), timeout)

    def start(txn: aio.Transaction) -> asyncio.Task[None]:
        if form in ("inside", "refused"):
            return asyncio.create_task(credit(txn, 1e-9))
        work = credit(txn, 60) if form == "nested" else txn.write(output, "key", "5")
        return asyncio.create_task(asyncio.wait_for(work, 0 if form == "unstarted" else 1e-9))

    async def main() -> None:
        own = await aio.connect(cluster.address)
        for turns in *range(1, 8), None:
            txn = await own.transaction()
            await txn.write(stream, "key", "-5")
            task = start(txn)
            for _ in range(turns or 0):
                await asyncio.sleep(0)
            if turns is None or form == "nested":
                await asyncio.wait([task])
            written, ended = await asyncio.gather(task, getattr(txn, end)(), return_exceptions=True)
            assert written is None or isinstance(ended, AbortedError), turns

        txn = await own.transaction()
        await txn.write(stream, "key", "1")
        [written] = await asyncio.gather(start(txn), return_exceptions=True)
        [ended] = await asyncio.gather(getattr(txn, end)(), return_exceptions=True)
        assert isinstance(ended, AbortedError) == (written is not None)

    asyncio.run(main())


def test_a_write_whose_error_lies_unread_in_a_thread_pool_aborts_its_transaction(
    client: Client, output: str
) -> None:
    with pytest.raises(AbortedError), client.transaction() as txn, ThreadPoolExecutor() as pool:
        txn.write(output, "key", "-5")
        pool.submit(txn.write, "missing", "key", "5")


def test_cancelling_a_task_whose_write_has_failed_aborts_its_transaction(
    cluster: Cluster, output: str
) -> None:
    async def main() -> None:
        async with await (await aio.connect(cluster.address)).transaction() as txn:

            async def credit() -> None:
                await txn.write("missing", "key", "5")

            await txn.write(output, "key", "-5")
            await asyncio.wait([task := asyncio.create_task(credit())])
            task.cancel()

    with pytest.raises(AbortedError):
        asyncio.run(main())


def test_a_task_that_fails_for_another_reason_aborts_no_transaction(
    cluster: Cluster, client: Client, output: str
) -> None:
    async def fail(told: asyncio.Event) -> None:
        await told.wait()
        raise ValueError

    async def main() -> None:
        other = asyncio.create_task(fail(told := asyncio.Event()))
        async with await (await aio.connect(cluster.address)).transaction() as txn:
            await txn.write(output, "key", "1")
            told.set()
            await asyncio.wait([other])
        assert other.exception()

    asyncio.run(main())
    assert numbers(client, output) == [1]


def test_a_block_that_is_cancelled_in_its_closing_commit_aborts(cluster: Cluster) -> None:
    async def block(txn: aio.Transaction) -> None:
        async with txn:
            pass

    async def main() -> None:
        client = await aio.connect(cluster.address)
        txn = await client.transaction()
        await client.join_transaction(txn.id)
        task = asyncio.create_task(block(txn))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert await client.outcome(txn.id) == "aborted"

    asyncio.run(main())


@pytest.mark.parametrize("mistake", ["no such stream", "too large", "no bytes"])
@pytest.mark.parametrize("writes_again", [False, True])
def test_a_write_whose_failure_was_caught_aborts_its_transaction(
    client: Client, output: str, mistake: str, writes_again: bool
) -> None:
    data: Any = {"too large": bytes(9 << 20), "no bytes": 5}.get(mistake, "5")
    txn = client.transaction()
    txn.write(output, "key", "-5")
    with pytest.raises((RefusedError, TypeError)):
        txn.write("missing" if mistake == "no such stream" else output, "key", data)
    with pytest.raises(AbortedError, match="one of its writes failed"):
        txn.write(output, "key", "1") if writes_again else txn.commit()
    assert (client.outcome(txn.id), numbers(client, output)) == ("aborted", [])


@pytest.mark.parametrize("on", [None, (), Exception, BaseException, (ValueError, Exception), "ValueError"])
def test_a_dead_letter_block_must_name_its_exceptions(one_event: OneEvent, output: str, on: Any) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        with pytest.raises(TypeError, match=r"as in `on=\(ValueError"):
            async with batch.or_dead_letter(event, output, **({} if on is None else {"on": on})):
                pytest.fail("the block ran")

    with pytest.raises(UnfinishedBatchError):
        one_event(work)


@pytest.mark.skipif(sys.version_info < (3, 11), reason="it has no groups of exceptions")
@pytest.mark.parametrize("second", [ValueError, KeyError])
def test_a_group_of_exceptions_makes_a_dead_letter_only_if_each_is_named(
    one_event: OneEvent, client: Client, output: str, second: type[Exception]
) -> None:
    group = vars(builtins)["ExceptionGroup"]

    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=ValueError):
            raise group("tasks", [ValueError(), group("more tasks", [second()])])

    with suppress(group):
        one_event(work)
    assert numbers(client, output) == ([0] if second is ValueError else [])


def test_an_output_that_is_too_large_makes_a_dead_letter_if_the_program_names_that(
    one_event: OneEvent, client: Client, stream: str, output: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=RefusedError):
            await batch.write(stream, "key", bytes(9 << 20))

    one_event(work)
    assert numbers(client, output) == [0]


def test_a_wait_for_the_store_that_times_out_makes_no_dead_letter(
    one_event: OneEvent, cluster: Cluster, client: Client, output: str
) -> None:
    async def waits(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            await (await (await aio.connect(cluster.address)).reader(output)).read(timeout=0.01)

    async def blocks(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            client.reader(output).read(timeout=0.01)

    for work in waits, blocks:
        with pytest.raises(TimeoutError):
            one_event(work)
    assert numbers(client, output) == []


@pytest.mark.parametrize("call", ["write", "put", "get"])
def test_a_failed_block_cannot_take_another_tasks_work_with_it(
    one_event: OneEvent, client: Client, output: str, call: str
) -> None:
    async def other(batch: aio.Batch) -> None:
        with suppress(RefusedError):
            if call == "write":
                await batch.write(output, "key", "1")
            elif call == "put":
                batch.state["key"] = "1"
            else:
                batch.state.get("key")

    async def work(batch: aio.Batch, event: Event) -> None:
        task = asyncio.create_task(other(batch))
        async with batch.or_dead_letter(event, output, on=NAMED):
            await task
            raise ValueError

    with pytest.raises(UnfinishedBatchError, match="another task"):
        one_event(work)
    assert numbers(client, output) == []


def test_a_thread_that_has_its_blocks_context_belongs_to_it(
    one_event: OneEvent, client: Client, stream: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, stream, on=NAMED):
            with ThreadPoolExecutor() as pool:
                pool.submit(copy_context().run, lambda: batch.state.put("key", "1")).result()

    one_event(work)
    assert client.state_of(stream, "key") == (b"1", None, [])


def test_a_failed_block_takes_back_a_write_that_has_not_ended(
    one_event: OneEvent, client: Client, output: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, failed, on=NAMED):
            debit = asyncio.create_task(batch.write(output, "key", "-5"))
            raise ValueError
        await asyncio.wait([debit])

    failed = new_stream(client)
    one_event(work)
    assert (numbers(client, output), numbers(client, failed)) == ([], [0])


def test_a_task_that_outlives_its_block_is_refused(one_event: OneEvent, client: Client, output: str) -> None:
    async def debit(batch: aio.Batch) -> None:
        with suppress(RefusedError):
            await batch.write(output, "key", "-5")

    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            task = asyncio.create_task(debit(batch))
            raise ValueError
        await task

    with pytest.raises(UnfinishedBatchError, match="had ended"):
        one_event(work)
    assert numbers(client, output) == []


def test_a_missing_stream_makes_no_dead_letter_however_its_error_is_wrapped(
    one_event: OneEvent, client: Client, output: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            errors = await asyncio.gather(batch.write("missing", "key", "1"), return_exceptions=True)
            raise ValueError(errors)

    with pytest.raises(ValueError, match="missing"):
        one_event(work)
    assert numbers(client, output) == []


@pytest.mark.parametrize("asker", ["block", "task", "thread"])
@pytest.mark.parametrize(
    "form", ["as it is", "as a cause", "as a context", "as an argument", "as another kind"]
)
def test_a_missing_stream_makes_no_dead_letter_whoever_meets_it_for_the_block(
    one_event: OneEvent, cluster: Cluster, client: Client, output: str, asker: str, form: str
) -> None:
    async def ask() -> None:
        if asker == "thread":
            await asyncio.get_running_loop().run_in_executor(None, client.describe_stream, "missing")
        asked = (await aio.connect(cluster.address)).describe_stream("missing")
        await (asyncio.create_task(asked) if asker == "task" else asked)

    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            try:
                await ask()
            except RefusedError as error:
                if form == "as it is":
                    raise
                if form == "as a context":
                    raise ValueError from None
                caught = error
            if form == "as a cause":
                raise ValueError from caught
            raise ValueError(caught) if form == "as an argument" else LookupError

    with pytest.raises((RefusedError, ValueError, LookupError)):
        one_event(work)
    assert numbers(client, output) == []


def test_a_bad_event_makes_a_dead_letter_though_its_block_has_done_without_a_missing_stream(
    client: Client, one_event: OneEvent, output: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            with suppress(RefusedError):
                client.describe_stream("missing")
            raise ValueError

    one_event(work)
    assert numbers(client, output) == [0]


def test_a_stage_that_runs_in_the_handler_of_a_missing_stream_makes_dead_letters(
    client: Client, one_event: OneEvent, output: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            raise ValueError

    try:
        client.describe_stream("missing")
    except RefusedError:
        one_event(work)
    assert numbers(client, output) == [0]


def test_stop_ends_every_loop_over_a_stage(cluster: Cluster, stream: str) -> None:
    async def work(stage: aio.Stage) -> None:
        async for batch in stage:
            list(batch)

    async def main() -> None:
        client = await aio.connect(cluster.address)
        stage, members = client.stage(stream, source=stream), 0
        loops = asyncio.gather(work(stage), work(stage))
        while members < 2:
            members = sum(len(it.members) for it in await client.groups() if it.name == stream)
            await asyncio.sleep(0.2)
        stage.stop()
        await asyncio.wait_for(loops, 30)

    asyncio.run(main())


@pytest.mark.parametrize("is_replaced", [False, True])
def test_another_clients_deleted_stream_makes_no_dead_letter(
    one_event: OneEvent, client: Client, output: str, is_replaced: bool
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            try:
                while True:
                    writer.write("key", "1").wait()
            except RefusedError:
                if is_replaced:
                    raise ValueError from None
                raise

    writer = client.writer(deleted := new_stream(client))
    client.delete_stream(deleted)
    # The second time, the writer has stopped already.
    for _ in range(2):
        with pytest.raises(ValueError if is_replaced else RefusedError):
            one_event(work)
    assert numbers(client, output) == []


@pytest.mark.parametrize("waits_for_the_store", [False, True])
def test_the_programs_own_timeout_makes_no_dead_letter_if_it_ends_a_wait_for_the_store(
    one_event: OneEvent, cluster: Cluster, client: Client, output: str, waits_for_the_store: bool
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        reader = await (await aio.connect(cluster.address)).reader(output)
        async with batch.or_dead_letter(event, output, on=NAMED):
            waiting = asyncio.create_task(reader.read() if waits_for_the_store else asyncio.sleep(600, []))
            for _ in range(3):
                await asyncio.sleep(0)
            await asyncio.wait_for(waiting, 0.001)

    with suppress(asyncio.TimeoutError):
        one_event(work)
    assert numbers(client, output) == ([] if waits_for_the_store else [0])


async def time_out_in_a_task_group(call: asyncio.Task[Any]) -> None:
    async def work() -> None:
        await call

    async def in_a_group() -> None:
        if sys.version_info >= (3, 11):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(work())
                await asyncio.sleep(600)
        else:
            pytest.skip("Python 3.10 has no task groups")

    await asyncio.wait_for(in_a_group(), 0.001)


async def time_out_in_a_shield(call: asyncio.Task[Any]) -> None:
    await asyncio.wait_for(asyncio.shield(call), 0.001)


async def time_out_in_as_completed(call: asyncio.Task[Any]) -> None:
    for result in asyncio.as_completed([call], timeout=0.001):
        await result


@pytest.mark.parametrize("waits_for_the_store", [False, True])
@pytest.mark.parametrize(
    "time_out", [time_out_in_a_task_group, time_out_in_a_shield, time_out_in_as_completed]
)
def test_a_timeout_that_has_no_cause_makes_no_dead_letter_while_a_call_of_its_block_is_unanswered(
    one_event: OneEvent,
    cluster: Cluster,
    client: Client,
    output: str,
    time_out: Callable[[asyncio.Task[Any]], Awaitable[None]],
    waits_for_the_store: bool,
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        async with batch.or_dead_letter(event, output, on=NAMED):
            reader = await (await aio.connect(cluster.address)).reader(output)
            waiting = asyncio.create_task(reader.read() if waits_for_the_store else asyncio.sleep(600, []))
            await asyncio.sleep(0)
            await time_out(waiting)

    with suppress(asyncio.TimeoutError):
        one_event(work)
    assert numbers(client, output) == ([] if waits_for_the_store else [0])


@pytest.mark.parametrize("change", ["pop", "__delitem__", "setdefault"])
def test_a_change_that_is_refused_in_its_lookup_leaves_its_batch_unfinished(
    one_event: OneEvent, change: str
) -> None:
    async def work(batch: aio.Batch, event: Event) -> None:
        with pytest.raises(RefusedError):
            getattr(batch.state, change)(bytes(1 << 20))

    with pytest.raises(UnfinishedBatchError, match="change of state"):
        one_event(work)


def test_an_exception_aborts_a_transaction_that_has_been_handed_in(client: Client, stream: str) -> None:
    with suppress(ValueError), client.transaction() as txn:
        txn.write(stream, "key", "1")
        txn.hand_in()
        raise ValueError
    assert client.outcome(txn.id) == "aborted"


@pytest.mark.parametrize("singly", [False, True])
def test_a_read_that_is_interrupted_after_any_native_call_has_taken_nothing(
    client: Client, stream: str, singly: bool
) -> None:
    calls = 0

    # Python runs a signal's handler as a native call returns, and so does this.
    def interrupt(frame: FrameType, happening: str, _: object) -> None:
        nonlocal calls
        if happening == "c_return" and frame.f_code.co_filename == anabranch.blocking.__file__:
            calls -= 1
            if calls < 0:
                raise KeyboardInterrupt

    fill(client, stream, range(100), keys=20)
    for moment in range(12):
        reader, got, calls = client.reader(stream, until="tail"), list[Event](), moment
        with suppress(KeyboardInterrupt):
            sys.setprofile(interrupt)
            while True:
                got += [next(reader)] if singly else reader.read()
        for rest in client.reader(stream, start=reader.position(), until="tail"), reader:
            assert sorted(int(event.data) for event in [*got, *rest]) == list(range(100))


def test_an_exception_that_is_swallowed_around_a_loop_over_a_copy_skips_nothing(
    client: Client, stream: str, output: str
) -> None:
    fill(client, stream, range(3))
    with suppress(UnfinishedBatchError):
        for batch in (stage := client.stage(stream, source=stream)):
            with suppress(ZeroDivisionError):
                for event in (events := list(batch)):
                    batch.write(output, event.key, str(1 // (int(event.data) - 1)))
            if events[-1].data == b"2":
                stage.stop()
        assert numbers(client, output) == [-1, 1]
