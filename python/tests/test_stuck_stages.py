"""A worker that has hung, and an event that ends every worker."""

import time

import pytest
from conftest import Python, fill, line, numbers, wait_until

from anabranch import Client, GroupInfo, RefusedError


def group(client: Client, name: str) -> GroupInfo:
    return next(it for it in client.groups() if it.name == name)


def copy(client: Client, source: str, output: str, count: int) -> None:
    for batch in (stage := client.stage(source, source=source, commit_every=0.1)):
        for event in batch:
            batch.write(output, event.key, event.data)
            count -= 1
        if count <= 0:
            stage.stop()


@pytest.mark.parametrize("hang", ["time.sleep(600)", "ctypes.PyDLL(None).sleep(600)"])
@pytest.mark.parametrize("is_evicted", [False, True])
def test_a_hung_workers_keys_move(
    client: Client, stream: str, output: str, python: Python, hang: str, is_evicted: bool
) -> None:
    fill(client, stream, range(100), keys=100)
    hung = python(f"""
        import ctypes, time
        timeout = {600 if is_evicted else 1}
        for batch in client.stage("{stream}", source="{stream}", name="sick", batch_timeout=timeout):
            for event in batch:
                batch.write("{output}", event.key, event.data)
                print("hung")
                {hang}
    """)
    assert line(hung) == "hung"
    if is_evicted:
        wait_until(lambda: group(client, stream).workers[0].lag_bytes > 0)
        assert group(client, stream).workers[0].last_commit is None
        client.evict_member(stream, "sick")
    copy(client, stream, output, 100)
    assert sorted(numbers(client, output)) == list(range(100))


def test_a_worker_shows_its_last_commit(client: Client, stream: str) -> None:
    fill(client, stream, range(1))
    began = time.time()
    for batch in (stage := client.stage(stream, source=stream, commit_every=0.1)):
        for _ in batch:
            [worker] = group(client, stream).workers
            if worker.last_commit is None:
                fill(client, stream, range(1))
            else:
                assert began - 60 < worker.last_commit < time.time() + 60
                stage.stop()


def test_one_event_that_ends_its_process_is_skipped(
    client: Client, stream: str, output: str, python: Python
) -> None:
    fill(client, stream, range(200), keys=3)
    crashing = python(f"""
        import os
        for batch in client.stage("{stream}", source="{stream}", commit_every=600):
            for event in batch:
                if event.data == b"100":
                    print(event.id)
                    os._exit(1)
    """)
    poison = line(crashing)
    skip = client.skip_event(stream, poison)
    assert (skip.event.data, skip.may_be_stored) == (b"100", False)
    before = group(client, stream)
    assert (before.skipped, before.members) == ((poison,), ())
    copy(client, stream, output, 199)
    assert sorted(numbers(client, output)) == [it for it in range(200) if it != 100]
    assert group(client, stream).skipped == ()
    for late_or_wrong in poison, "7":
        with pytest.raises(RefusedError):
            client.skip_event(stream, late_or_wrong)
