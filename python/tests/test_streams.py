"""Administration, writers and readers."""

import os
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
from cluster import Cluster
from conftest import fill, numbers, state, wait_until

import anabranch
from anabranch import Autoscale, Client


def test_a_stream_is_created_configured_scaled_and_deleted(client: Client) -> None:
    client.create_stream("life", segments=2, retain_seconds=3600.5, retain_bytes=1 << 40)
    client.scale_stream("life", 5)
    info = client.describe_stream("life")
    assert (info.segments, info.epoch, info.retain_seconds, info.retain_bytes) == (5, 1, 3600.5, 1 << 40)
    assert info.stored_bytes in (None, 0)
    client.configure_stream("life", retain_seconds=None, retain_bytes=None, autoscale=Autoscale(5, 8, 100))
    [info] = [info for info in client.streams() if info.name == "life"]
    assert (info.retain_seconds, info.retain_bytes, info.autoscale) == (None, None, Autoscale(5, 8, 100))
    with pytest.raises(anabranch.StreamExistsError):
        client.create_stream("life")
    client.delete_stream("life")
    with pytest.raises(anabranch.UnknownStreamError):
        client.writer("life")


def test_an_event_comes_back_as_it_was_written(client: Client, stream: str) -> None:
    client.writer(stream).write(key="café", data=b"\x00\xff").wait()
    [event] = client.reader(stream, until="tail")
    assert (event.key, event.data, event.commit) == ("café".encode(), b"\x00\xff", None)


def test_threads_share_a_writer_and_each_key_keeps_its_order(cluster: Cluster, stream: str) -> None:
    client = anabranch.connect(cluster.address, write_buffer_bytes=20_000)
    with client.writer(stream) as writer, ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda key: [writer.write(key, str(number)) for number in range(500)], "abcd"))
    events = list(client.reader(stream, until="tail"))
    for key in (b"a", b"b", b"c", b"d"):
        assert [int(event.data) for event in events if event.key == key] == list(range(500))


def test_a_named_writer_replays_without_repeats_until_it_is_forgotten(client: Client, stream: str) -> None:
    def write_through(last: int) -> tuple[int, int]:
        with client.named_writer(stream, "till") as writer:
            for number in range(1, last + 1):
                writer.write(number, "key", str(number))
        counts = writer.counts()
        return counts.stored, counts.skipped

    assert write_through(2) == (2, 0)
    assert write_through(3) == (1, 2)
    assert numbers(client, stream) == [1, 2, 3]
    client.forget_writer(stream, "till")
    assert write_through(1) == (1, 0)
    assert numbers(client, stream) == [1, 2, 3, 1]


def test_a_named_writer_resumes_only_the_current_generation(client: Client, stream: str) -> None:
    monday = client.named_writer(stream, "till").generation
    assert client.named_writer(stream, "till", generation=monday).generation == monday
    client.forget_writer(stream, "till")
    tuesday = client.named_writer(stream, "till").generation
    with pytest.raises(anabranch.WriterForgottenError, match="forgotten"):
        client.named_writer(stream, "till", generation=monday)
    client.forget_writer(stream, "till", generation=monday)
    assert client.named_writer(stream, "till").generation == tuesday
    with pytest.raises(anabranch.RefusedError, match="restored"):
        client.named_writer(stream, "till", generation=tuesday + "9")


def test_a_reader_at_a_position_gets_exactly_the_rest_across_a_scale(client: Client, stream: str) -> None:
    fill(client, stream, range(100), keys=10)
    reader = client.reader(stream)
    first = [int(event.data) for event in islice(reader, 33)]
    client.scale_stream(stream, 7)
    fill(client, stream, range(100, 200), keys=10)
    rest = [int(event.data) for event in client.reader(stream, start=reader.position(), until="tail")]
    assert sorted(first + rest) == list(range(200))


def test_a_reader_from_the_tail_loses_nothing_by_timing_out(client: Client, stream: str) -> None:
    fill(client, stream, range(5))
    reader = client.reader(stream, start="tail")
    with pytest.raises(TimeoutError):
        reader.read(timeout=0.05)
    fill(client, stream, range(5, 6))
    assert [event.data for event in reader.read()] == [b"5"]


def test_shares_divide_a_stream_among_readers(client: Client, stream: str) -> None:
    fill(client, stream, range(100), keys=100)
    shares = [list(client.reader(stream, until="tail", share=(index, 3))) for index in range(3)]
    assert all(shares)
    assert sorted(int(event.data) for share in shares for event in share) == list(range(100))


def test_a_cut_means_the_same_to_the_command_line(
    cluster: Cluster, client: Client, stream: str, output: str
) -> None:
    fill(client, stream, range(2))
    cut = client.cut(output, stream)
    fill(client, stream, range(2, 4))
    assert [event.data for event in client.reader(stream, until=cut)] == [b"0", b"1"]
    command = [str(cluster.binary), "read", stream, f"--from={cut}", f"--connect={cluster.address}"]
    assert subprocess.check_output(command).split() == [b"2", b"3"]


def test_bad_input_is_refused_and_the_writer_goes_on(client: Client, stream: str, output: str) -> None:
    writer = client.writer(stream)
    with pytest.raises(anabranch.RefusedError, match="over the limit"):
        writer.write("k" * 2000, "0")
    with pytest.raises(TypeError, match="not int"):
        writer.write("key", 0)  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="span of time"):
        writer.flush(timeout=-1)
    with pytest.raises(anabranch.RefusedError, match="another stream"):
        client.reader(stream, start=client.cut(output))
    with pytest.raises(anabranch.RefusedError, match="no share"):
        client.reader(stream, share=(0, 0))
    writer.write("key", "1").wait()
    assert numbers(client, stream) == [1]


def test_a_store_that_cannot_be_reached_has_applied_nothing() -> None:
    with socket.socket() as closed, pytest.raises(anabranch.NotAppliedError):
        closed.bind(("127.0.0.1", 0))
        anabranch.connect(f"127.0.0.1:{closed.getsockname()[1]}", call_deadline=0.1)


def test_an_event_that_cannot_be_counted_is_in_neither_count(own_cluster: Cluster) -> None:
    client = anabranch.connect(own_cluster.address)
    client.create_stream("crowded")
    writer = client.named_writer("crowded", "till")
    writer.write(1, "key", "own").wait()
    for number in range(2, 11):
        with client.named_writer("crowded", "till") as other:
            other.write(number, "key", "other")
    hosts = own_cluster.hosts().values()
    try:
        for pid in hosts:
            os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: state(pid) == "T")  # noqa: B023
        # The client gives up on its first copy meanwhile.
        with pytest.raises(TimeoutError):
            writer.write(2, "key", "own").wait(timeout=5)
    finally:
        for pid in hosts:
            os.kill(pid, signal.SIGCONT)
    writer.flush()
    assert writer.counts() == anabranch.WriteCounts(stored=1, skipped=0, uncounted=1)


def test_a_write_to_frozen_hosts_times_out_or_ends_unknown(own_cluster: Cluster) -> None:
    anabranch.connect(own_cluster.address).create_stream("frozen")
    patient = anabranch.connect(own_cluster.address).writer("frozen")
    hasty = anabranch.connect(own_cluster.address, write_deadline=0.5).writer("frozen")
    hosts = own_cluster.hosts().values()
    try:
        for pid in hosts:
            os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: state(pid) == "T")  # noqa: B023
        doubtful, ack = hasty.write("other", "0"), patient.write("key", "1")
        with pytest.raises(anabranch.OutcomeUnknownError):
            doubtful.wait()
        with pytest.raises(TimeoutError):
            ack.wait(timeout=0.05)
    finally:
        for pid in hosts:
            os.kill(pid, signal.SIGCONT)
    ack.wait()
    assert numbers(anabranch.connect(own_cluster.address), "frozen").count(1) == 1


def test_a_topic_is_read_record_by_record(client: Client) -> None:
    client.create_stream("topic", partitions=3)
    with client.writer("topic") as writer:
        for number in range(30):
            writer.write(f"key-{number % 5}", str(number))
    reader = client.reader("topic")
    read = [*islice(reader, 7), *client.reader("topic", start=reader.position(), until="tail")]
    events = [(event.key, event.data) for event in read]
    assert sorted(events, key=lambda it: it[0]) == [
        (b"key-%d" % key, b"%d" % number) for key in range(5) for number in range(key, 30, 5)
    ]
