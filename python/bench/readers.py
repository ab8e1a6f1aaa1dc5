"""Times reads through HTTP and Python, searches by time, and reads of a compacted stream."""

import argparse
import asyncio
import http.client
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, up

import anabranch
from anabranch import aio


def timed(work: Callable[[], int], wanted: int) -> float:
    began = time.perf_counter()
    assert work() == wanted
    return time.perf_counter() - began


def read_pages(address: str, stream: str) -> int:
    connection, position, events = http.client.HTTPConnection(address), "head", 0
    while True:
        connection.request("GET", f"/v1/streams/{stream}/events?from={position}")
        page = json.loads(connection.getresponse().read())
        position, events = page["position"], events + len(page["events"])
        if page["done"]:
            return events


async def read_in_a_task(address: str, stream: str) -> int:
    events = 0
    async for _ in await (await aio.connect(address)).reader(stream, until="tail"):
        events += 1
    return events


def time_interfaces(cluster: Cluster, events: int, size: int) -> None:
    client, stream = anabranch.connect(cluster.address), f"of-{size}"
    client.create_stream(stream)
    with client.writer(stream) as writer:
        for _ in range(events):
            writer.write(f"card-{int(5000 * random.random() ** 3)}", "x" * size)
    host = next(iter(cluster.hosts().values()))
    words = Path(f"/proc/{host}/cmdline").read_text().replace("=", "\0").split("\0")
    ways: dict[str, Callable[[], int]] = {
        "HTTP pages, parsed": lambda: read_pages(words[words.index("--http") + 1], stream),
        "for": lambda: sum(1 for _ in client.reader(stream, until="tail")),
        "async for": lambda: asyncio.run(read_in_a_task(cluster.address, stream)),
    }
    for name, way in ways.items():
        rates = sorted(round(events / timed(way, events)) for _ in range(3))
        print(f"{size} bytes, {name}: {rates} events a second")


def interfaces(cluster: Cluster, _: argparse.Namespace) -> None:
    time_interfaces(cluster, 200_000, 100)
    time_interfaces(cluster, 50_000, 1000)


def search(cluster: Cluster, options: argparse.Namespace) -> None:
    client, data = anabranch.connect(cluster.address), random.randbytes(4000)
    client.create_stream("history", segments=options.segments)
    events = int(options.gigabytes * 1e9 / len(data))
    for first in range(0, events, 100_000):
        with client.transaction(timeout=600) as transaction:
            for number in range(first, min(first + 100_000, events)):
                transaction.write("history", str(number), data, time=number)
    time.sleep(30)  # The hosts' caches let go of the events.
    waits = []
    for second in random.sample(range(events), 100):
        began = time.perf_counter()
        first_event = next(client.reader("history", start=second))
        waits.append(1000 * (time.perf_counter() - began))
        assert second <= first_event.time < second + 100 * options.segments
        time.sleep(0.5)
    print(f"first event from a time: {statistics.median(waits):.0f} ms, and {max(waits):.0f} at worst")


def compaction(cluster: Cluster, options: argparse.Namespace) -> None:
    client, keys = anabranch.connect(cluster.address), 1_000_000
    client.create_stream("table", segments=options.segments)
    client.start_compaction("table")

    def run(*words: str, lines: bytes = b"") -> int:
        command = [str(cluster.binary), *words, "table", "--connect", cluster.address]
        return subprocess.run(command, input=lines, capture_output=True, check=True).stdout.count(b"\n")

    lines = b"".join(b"account-%07d,%016d\n" % (key, key) for key in range(keys))
    for update in range(1, options.updates + 1):
        run("write", "--key-separator=,", "--atomic", lines=lines)
        if update == 1 or update % 20 == 0:
            began, events = time.perf_counter(), run("read")
            print(f"just after {update} updates: {events} events in {time.perf_counter() - began:.2f} s")
    time.sleep(60)
    stream, live_bytes = client.describe_stream("table"), keys * (22 + 15 + 16)
    print(f"a minute later: {stream.bytes} bytes, {stream.stored_bytes} stored, {live_bytes} live")


if __name__ == "__main__":
    parts = {part.__name__: part for part in (interfaces, search, compaction)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=parts)
    parser.add_argument("--segments", type=int, default=16)
    parser.add_argument("--gigabytes", type=float, default=20)
    parser.add_argument("--updates", type=int, default=100)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, up("release", Path(folder)) as running:
        parts[arguments.part](running, arguments)
