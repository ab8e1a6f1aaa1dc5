"""Stages that keep balances in their state."""

import asyncio
import json
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import Cluster
from conftest import fill, new_stream, numbers, wait_until

import anabranch
import anabranch.aio

KEYS = 20


def keep_balances(stage: anabranch.Stage, output: str) -> None:
    for batch in stage:
        for event in batch:
            balance = int(batch.state.get(event.key, b"0")) + int(event.data)
            batch.state[event.key] = str(balance)
            batch.write(output, key=event.key, data=str(balance))


def require_balances(client: anabranch.Client, output: str, events: int) -> None:
    balances, due = Counter[bytes](), []
    for number in range(events):
        key = f"key-{number % KEYS}".encode()
        balances[key] += number
        due.append((key, balances[key]))
    found = [(event.key, int(event.data)) for event in client.reader(output, until="tail")]
    assert sorted(found, key=lambda it: it[0]) == sorted(due, key=lambda it: it[0])


def test_balances_are_right_while_workers_join_and_leave(
    client: anabranch.Client, stream: str, output: str
) -> None:
    def pay(hundreds: int) -> None:
        fill(client, stream, range(100 * hundreds, 100 * hundreds + 100), KEYS)
        wait_until(lambda: len(numbers(client, output)) >= 100 * hundreds + 100)

    first = client.stage(stream, source=stream, commit_every=0.05)
    second = client.stage(stream, source=stream, commit_every=0.05, state_memory_bytes=2000)
    with ThreadPoolExecutor() as pool:
        runs = [pool.submit(keep_balances, first, output)]
        pay(0)
        runs.append(pool.submit(keep_balances, second, output))
        wait_until(lambda: any(it.name == stream and len(it.members) == 2 for it in client.groups()))
        for hundreds in range(1, 9):
            pay(hundreds)
        second.stop()
        runs[1].result()
        pay(9)
        first.stop()
        runs[0].result()
    require_balances(client, output, 1000)
    assert client.state_of(stream, "key-3") == (str(sum(range(3, 1000, KEYS))).encode(), None, [])
    assert client.state_of(stream, "another") is None


def test_tasks_use_state_while_others_wait_in_a_write(
    cluster: Cluster, client: anabranch.Client, stream: str, output: str
) -> None:
    async def book(batch: anabranch.aio.Batch, event: anabranch.Event) -> None:
        batch.state[event.key] = str(int(batch.state.get(event.key, b"0")) + int(event.data))
        await batch.write(output, event.key, b"x" * 200_000)

    async def run() -> None:
        own, seen = await anabranch.aio.connect(cluster.address), 0
        async for batch in (stage := own.stage(stream, source=stream, explicit_finish=True)):
            await asyncio.gather(*(book(batch, event) for event in batch))
            batch.finish()
            if (seen := seen + len(batch)) == 400:
                stage.stop()

    fill(client, stream, range(400))
    asyncio.run(run())
    assert client.state_of(stream, "key-0") == (str(sum(range(400))).encode(), None, [])


def test_an_exception_takes_back_the_state_with_the_output(
    client: anabranch.Client, stream: str, output: str
) -> None:
    fill(client, stream, range(100), KEYS)
    with pytest.raises(anabranch.UnfinishedBatchError, match="change of state"):
        for batch in client.stage(stream, source=stream):
            for event in batch:
                batch.state[event.key] = "1000000"
                with pytest.raises(anabranch.RefusedError, match="over the limit"):
                    batch.state[event.key] = bytes(5 << 20)
    with pytest.raises(anabranch.RefusedError, match="moved on"):
        batch.state.get("key-0")
    stage = client.stage(stream, source=stream, commit_every=0.05)
    with ThreadPoolExecutor() as pool:
        run = pool.submit(keep_balances, stage, output)
        wait_until(lambda: len(numbers(client, output)) >= 100)
        stage.stop()
        run.result()
    require_balances(client, output, 100)


def test_a_timer_closes_a_window_in_another_worker_without_input(
    client: anabranch.Client, stream: str, output: str
) -> None:
    fill(client, stream, range(1))
    for batch in (stage := client.stage(stream, source=stream)):
        for event in batch:
            closes = round(batch.state.now + 0.5, 3)
            batch.state.update({event.key: b"7", b"empty": b""})
            batch.state.put("brief", "1", ttl=0.2)
            batch.state.set_timer(event.key, closes)
            assert dict(batch.state) == {b"key-0": b"7", b"empty": b"", b"brief": b"1"}
        stage.stop()
    with pytest.raises(anabranch.UnfinishedBatchError, match="timers"):
        keep_balances(client.stage(stream, source=stream), output)
    for batch in (stage := client.stage(stream, source=stream)):
        for timer in batch.timers:
            assert (timer, len(batch), batch.state.now >= closes) == ((b"key-0", closes), 0, True)
            batch.write(output, timer.key, batch.state.pop(timer.key))
            assert list(batch.state) == [b"empty"]
        stage.stop()
    assert (numbers(client, output), client.state_of(stream, "key-0")) == ([7], None)


def test_a_dead_letter_leaves_no_half_done_work(client: anabranch.Client, stream: str, output: str) -> None:
    failed = new_stream(client)
    with client.writer(stream) as writer:
        for data in ["1", "oops", "2"]:
            writer.write("card", data, headers={"shop": "7"}, time=1577836800.25)
    for batch in (stage := client.stage(stream, source=stream)):
        for event in batch:
            with batch.or_dead_letter(event, failed, on=ValueError):
                batch.state[event.key] = batch.state.get(event.key, b"") + event.data
                batch.write(output, event.key, batch.state[event.key])
                if int(event.data) == 2:
                    stage.stop()
    assert numbers(client, output) == [1, 12]
    [letter], bad = client.reader(failed, until="tail"), list(client.reader(stream, until="tail"))[1]
    assert (letter.key, letter.data, letter.time) == (b"card", b"oops", 1577836800.25)
    assert (letter.headers["shop"], letter.headers["dead-letter-id"]) == (b"7", bad.id.encode())
    assert letter.headers["dead-letter-reason"].startswith(b"ValueError")


def test_a_tombstone_differs_from_an_empty_event(client: anabranch.Client, stream: str) -> None:
    with client.transaction() as transaction:
        transaction.write(stream, "card", "")
        transaction.write(stream, "card", anabranch.TOMBSTONE)
    assert [(it.data, it.is_tombstone) for it in client.reader(stream, until="tail")] == [
        (b"", False),
        (b"", True),
    ]


def test_two_sources_are_joined_by_key_and_read_again_after_a_reset(
    client: anabranch.Client, stream: str, output: str
) -> None:
    def join() -> set[str | None]:
        stage, sources = client.stage(stream, source=[stream, other]), set()
        for batch in stage:
            sources.add(batch.source)
            for event in batch:
                if event.key in batch.state:
                    batch.write(output, event.key, str(int(batch.state[event.key]) * int(event.data)))
                    stage.stop()
                batch.state[event.key] = event.data
        return sources

    other = new_stream(client)
    fill(client, stream, range(6, 7))
    fill(client, other, range(7, 8))
    assert join() == {stream, other}
    with pytest.raises(anabranch.RefusedError, match="keyed state"):
        client.reset_group(stream, "head")
    after = client.reset_group(stream, 0.0, state="clear")
    assert (after.sources, after.has_state, join()) == ((stream, other), False, {stream, other})
    assert numbers(client, output) == [42, 42]


def remember_one_event(client: anabranch.Client, stream: str) -> None:
    for batch in (stage := client.stage(stream, source=stream)):
        for event in batch:
            batch.state[event.key] = batch.state.get(event.key, b"") + event.data
        stage.stop()


def test_the_command_shows_a_key_and_resets_a_group(
    cluster: Cluster, client: anabranch.Client, stream: str
) -> None:
    def group(*words: str) -> subprocess.CompletedProcess[str]:
        command = [str(cluster.binary), "group", words[0], stream, *words[1:], f"--connect={cluster.address}"]
        return subprocess.run(command, capture_output=True, text=True)

    fill(client, stream, range(7, 8))
    remember_one_event(client, stream)
    assert json.loads(group("state", "key-0", "--json").stdout) == {
        "value": "7",
        "expires_at": None,
        "timers": [],
    }
    assert "keyed state" in group("reset", "--to=head").stderr
    assert "not a time" in group("reset", "--to=soon").stderr
    assert "nothing has changed" in group("reset", "--to=head", "--clear-state", "--dry-run").stdout
    assert group("state", "key-0").stdout == "value: 7\n"
    assert group("reset", "--to=1h ago", "--clear-state").returncode == 0
    assert "does not exist" in group("state", "key-0").stderr
    remember_one_event(client, stream)
    assert group("state", "key-0").stdout == "value: 7\n"


def test_state_needs_no_right_but_its_groups_and_is_hidden_from_other_clients(
    secure_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def connect(*grants: str) -> anabranch.Client:
        create = [
            str(secure_cluster.binary),
            "token",
            "create",
            *grants,
            f"--connect={secure_cluster.address}",
        ]
        return anabranch.connect(secure_cluster.address, token=subprocess.check_output(create, text=True))

    monkeypatch.setenv("ANABRANCH_CA", str(tmp_path / "certs" / "ca.pem"))
    monkeypatch.setenv("ANABRANCH_TOKEN_FILE", str(tmp_path / "admin.token"))
    admin = anabranch.connect(secure_cluster.address)
    stream, ann, eve = (
        new_stream(admin),
        connect("ann", "--read=s-*"),
        connect("eve", "--read=*", "--write=*"),
    )
    for number in (1, 2):
        fill(admin, stream, range(number, number + 1))
        remember_one_event(ann, stream)
    assert admin.state_of(stream, "key-0") == ann.state_of(stream, "key-0") == (b"12", None, [])
    assert [it.name for it in eve.streams()] == [stream]
    with pytest.raises(anabranch.DeniedError):
        eve.reader(f"state~{stream}~{stream}@ann")
