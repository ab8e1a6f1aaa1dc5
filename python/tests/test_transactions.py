"""Transactions, in one process and in several."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Python, numbers, wait_until

import anabranch
from anabranch import Client


def test_a_transaction_appears_in_all_its_streams_at_its_end(
    client: Client, stream: str, output: str
) -> None:
    with client.transaction() as txn:
        txn.write(stream, "key", "1")
        client.scale_stream(stream, 1)
        txn.write(output, "key", "2")
        assert (numbers(client, stream), client.outcome(txn.id)) == ([], "open")
    [one], [two] = client.reader(stream, until="tail"), client.reader(output, until="tail")
    assert (one.data, two.data, client.outcome(txn.id)) == (b"1", b"2", "committed")
    assert one.commit == two.commit == txn.commit()


def test_waiting_until_readable_gives_the_commit_or_the_abort(client: Client, stream: str) -> None:
    committed, aborted = client.transaction(), client.transaction()
    committed.write(stream, "key", "1")
    assert committed.commit() == committed.wait_until_readable() == client.wait_until_readable(committed.id)
    aborted.abort()
    with pytest.raises(anabranch.AbortedError):
        aborted.wait_until_readable()


def test_an_exception_aborts_the_transaction(client: Client, stream: str) -> None:
    with pytest.raises(KeyboardInterrupt), client.transaction() as txn:
        txn.write(stream, "key", "1")
        raise KeyboardInterrupt
    assert (numbers(client, stream), client.outcome(txn.id)) == ([], "aborted")


def test_a_block_whose_transaction_was_aborted_elsewhere_says_so(client: Client, stream: str) -> None:
    with pytest.raises(anabranch.AbortedError), client.transaction() as txn:
        txn.write(stream, "key", "1")
        client.abort(txn.id)


def test_a_transaction_times_out_as_last_renewed(client: Client) -> None:
    txn = client.transaction(timeout=600)
    txn.renew(1)
    wait_until(lambda: client.outcome(txn.id) == "aborted")
    with pytest.raises(anabranch.AbortedError, match="timed out"):
        txn.commit()


def test_a_commit_that_counts_its_participants_misses_one_that_never_joined(
    client: Client, stream: str
) -> None:
    half, whole = client.transaction(), client.transaction()
    for txn in (half, whole):
        txn.write(stream, "key", "1")
        txn.hand_in()
    with client.join_transaction(whole.id) as part:
        part.write(stream, "key", "2")
    with pytest.raises(anabranch.AbortedError, match="number of participants"):
        client.commit(half.id, participants=2)
    client.commit(whole.id, participants=2)
    assert sorted(numbers(client, stream)) == [1, 2]


def test_a_commit_that_names_its_parts_needs_each_of_them_once(client: Client, stream: str) -> None:
    half, doubled, whole = (client.transaction() for _ in range(3))
    for txn in (half, doubled, whole):
        txn.hand_in()
        with client.join_transaction(txn.id, part="debit") as part:
            part.write(stream, "key", "1")
    with pytest.raises(anabranch.AbortedError, match="twice"):
        client.join_transaction(doubled.id, part="debit")
    with client.join_transaction(whole.id, part="credit") as part:
        part.write(stream, "key", "2")
    for txn in (half, doubled):
        with pytest.raises(anabranch.AbortedError, match="other parts"):
            client.commit(txn.id, parts=["debit", "credit"])
    assert client.commit(whole.id, parts=["debit", "credit"]) == client.commit(whole.id)
    assert sorted(numbers(client, stream)) == [1, 2]


def test_other_processes_join_and_commit_by_the_handle(client: Client, stream: str, python: Python) -> None:
    txn = client.transaction()
    txn.write(stream, "key", "1")
    txn.hand_in()
    joiner = python(f"with client.join_transaction({txn.id}) as part: part.write('{stream}', 'key', '2')")
    assert (joiner.wait(), numbers(client, stream)) == (0, [])
    assert (python(f"client.commit({txn.id})").wait(), client.outcome(txn.id)) == (1, "open")
    assert python(f"client.commit({txn.id}, participants=2)").wait() == 0
    assert sorted(numbers(client, stream)) == [1, 2]


def test_a_transaction_can_be_renewed_and_aborted_while_its_commit_waits(client: Client) -> None:
    txn = client.transaction(timeout=30)
    client.join_transaction(txn.id)
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(txn.commit)
        wait_until(lambda: client.outcome(txn.id) != "open")
        txn.renew(60)
        txn.abort()
        with pytest.raises(anabranch.AbortedError) as aborted:
            commit.result()
    assert "time" not in str(aborted.value)
