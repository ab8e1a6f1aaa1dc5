"""Stages whose state starts from a stream, or from another group's."""

import threading
from typing import Any

import pytest
from conftest import Python, fill, line, new_stream, numbers, wait_until

import anabranch
from anabranch import Client, RefusedError

CARDS = 2000


def spend(client: Client, group: str, source: str, output: str, **origin: Any) -> None:
    """Takes one off each card's balance, once."""
    seen = 0
    for batch in (stage := client.stage(group, source=source, **origin)):
        for event in batch:
            batch.state[event.key] = str(int(batch.state[event.key]) - 1)
            batch.write(output, event.key, batch.state[event.key])
            seen += 1
        if seen == CARDS:
            stage.stop()


def test_balances_come_from_a_stream_and_then_go_to_the_next_version(
    client: Client, stream: str, output: str
) -> None:
    table = new_stream(client)
    fill(client, table, range(CARDS), keys=CARDS)
    fill(client, stream, range(CARDS), keys=CARDS)
    spend(client, stream, stream, output, state_from_stream=table)
    assert sorted(numbers(client, output)) == list(range(-1, CARDS - 1))

    fill(client, stream, range(CARDS), keys=CARDS)
    spend(client, f"{stream}-2", stream, later := new_stream(client), state_from_group=stream)
    assert sorted(numbers(client, later)) == list(range(-2, CARDS - 2))


def test_an_origin_that_is_wrong_is_refused(client: Client, stream: str) -> None:
    with pytest.raises(ValueError, match="not both"):
        spend(client, stream, stream, stream, state_from_stream=stream, state_from_group="other")
    with pytest.raises(RefusedError, match="group missing"):
        spend(client, stream, stream, stream, state_from_group="missing")
    with pytest.raises(anabranch.UnknownStreamError):
        spend(client, stream, stream, stream, state_from_stream="missing")


def test_a_stage_can_be_stopped_while_its_group_loads(client: Client, stream: str, python: Python) -> None:
    table = new_stream(client)
    with client.writer(table) as writer:
        writer.write("", "has no key")
    # This worker fails, and its keys stay unloaded until its timeout.
    failed = python(f"""
        stage = client.stage("{stream}", source="{stream}", state_from_stream="{table}", member_timeout=300)
        try:
            next(iter(stage))
        except anabranch.RefusedError:
            print("refused")
    """)
    assert line(failed) == "refused"
    stage = client.stage(stream, source=stream, state_from_stream=table)

    def stop_once_it_has_joined() -> None:
        wait_until(lambda: any(it.loading_from == table and len(it.members) == 2 for it in client.groups()))
        stage.stop()

    threading.Thread(target=stop_once_it_has_joined).start()
    assert list(stage) == []
