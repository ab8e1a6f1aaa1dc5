"""A parallel sink goes on with another number of shares."""

import asyncio

import pytest
from cluster import Cluster
from conftest import fill

import anabranch
from anabranch import aio


def read_in_halves(client: anabranch.Client, stream: str) -> list[str]:
    """Gives the positions after 1,000 events, which 1,000 more then follow."""
    fill(client, stream, range(1000), keys=100)
    halves = [client.reader(stream, share=(i, 2), until="tail") for i in range(2)]
    assert sum(len(list(half)) for half in halves) == 1000
    fill(client, stream, range(1000, 2000), keys=100)
    return [half.position() for half in halves]


@pytest.mark.parametrize("share", [(1, 3), (0, 1)])
def test_a_position_that_does_not_cover_its_share_is_refused(
    cluster: Cluster, client: anabranch.Client, stream: str, share: tuple[int, int]
) -> None:
    start = read_in_halves(client, stream)[share[0]]
    with pytest.raises(anabranch.RefusedError, match="does not cover"):
        client.reader(stream, share=share, start=start)

    async def with_asyncio() -> None:
        await (await aio.connect(cluster.address)).reader(stream, share=share, start=start)

    with pytest.raises(anabranch.RefusedError, match="does not cover"):
        asyncio.run(with_asyncio())


@pytest.mark.parametrize("shares", [1, 3])
def test_joined_and_divided_positions_give_exactly_the_rest(
    client: anabranch.Client, stream: str, shares: int
) -> None:
    starts = anabranch.divide_position(anabranch.join_positions(read_in_halves(client, stream)), shares)
    readers = [client.reader(stream, share=(i, shares), start=starts[i], until="tail") for i in range(shares)]
    assert sorted(int(event.data) for reader in readers for event in reader) == list(range(1000, 2000))
