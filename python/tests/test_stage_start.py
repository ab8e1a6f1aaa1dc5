"""A stage's `start` counts only for a new group, and is never dropped without a word."""

import asyncio

import pytest
from cluster import Cluster
from conftest import fill, wait_until

import anabranch
from anabranch import aio


def run_until(client: anabranch.Client, stream: str, last: int, start: str | None) -> list[int]:
    stage = client.stage(stream, source=stream, start=start)
    seen: list[int] = []
    for batch in stage:
        seen += [int(event.data) for event in batch]
        if seen[-1] == last:
            stage.stop()
    return seen


def test_a_start_that_the_group_was_not_made_with_is_refused(
    cluster: Cluster, client: anabranch.Client, stream: str
) -> None:
    beginning = client.cut(stream)
    fill(client, stream, range(3))
    assert run_until(client, stream, 2, "head") == [0, 1, 2]
    fill(client, stream, range(3, 4))
    with pytest.raises(anabranch.RefusedError, match="cannot take effect"):
        run_until(client, stream, 3, beginning)

    async def with_asyncio() -> None:
        async for _ in (await aio.connect(cluster.address)).stage(stream, source=stream, start="tail"):
            return

    with pytest.raises(anabranch.RefusedError, match="cannot take effect"):
        asyncio.run(with_asyncio())
    client.delete_group(stream)
    assert run_until(client, stream, 3, beginning) == [0, 1, 2, 3]


@pytest.mark.parametrize("is_cut", [False, True])
def test_the_same_start_at_a_restart_goes_on_from_the_last_commit_and_says_so(
    client: anabranch.Client, stream: str, caplog: pytest.LogCaptureFixture, is_cut: bool
) -> None:
    start = client.cut(stream) if is_cut else "head"
    for number, given in enumerate([start, None, start]):
        fill(client, stream, range(number, number + 1))
        assert run_until(client, stream, number, given) == [number]
    warning = f"group {stream} goes on from its last commit"
    wait_until(lambda: warning in caplog.text)
    assert caplog.text.count(warning) == 1
