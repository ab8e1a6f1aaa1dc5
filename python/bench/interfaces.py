"""Times a write, a read and a stage through each interface, on small and large inputs."""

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

from cluster import TARGET, Cluster, up
from readers import read_in_a_task, read_pages

import anabranch
from anabranch import aio

INPUTS = [(10, 100), (200_000, 100), (50_000, 1000)]
RUNS = 3
HTTP_BATCH_EVENTS = 1000

Way = Callable[[str], float | None]
"""It is given an empty stream. It returns its seconds if it has timed itself."""


def payment(mean_bytes: int) -> tuple[str, str]:
    """A few cards are far busier than the rest. The payload is JSON, so it needs escapes inside JSON."""
    note = random.randbytes(random.randrange(mean_bytes - 40)).hex()
    card = f"card-{int(5000 * random.random() ** 3)}"
    return card, json.dumps({"cents": random.randrange(10**6), "ok": True, "note": note})


class Ways:
    """One input, and each way of writing it, reading it back, or copying it in a stage."""

    def __init__(self, cluster: Cluster, folder: Path, events: int, mean_bytes: int) -> None:
        self.cluster, self.client = cluster, anabranch.connect(cluster.address)
        self.events = [payment(mean_bytes) for _ in range(events)]
        self.lines = [json.dumps({"key": key, "data": data}).encode() + b"\n" for key, data in self.events]
        self.file, self.source = folder / "input", f"source-{events}"
        self.file.write_text("".join(f"{key},{data}\n" for key, data in self.events))
        host = next(iter(cluster.hosts().values()))
        words = Path(f"/proc/{host}/cmdline").read_text().replace("=", "\0").split("\0")
        self.http = words[words.index("--http") + 1]
        self.client.create_stream(self.source)
        self.write_in_python(self.source)

    def all(self) -> dict[str, Way]:
        count = str(len(self.events))
        return {
            "Rust write": lambda to: self.rust("write", to, str(self.file)),
            "Rust read": lambda _: self.rust("read", self.source, count),
            "Rust stage": lambda to: self.rust("stage", self.source, count, to),
            "command write": lambda to: self.command("write", to, "--key-separator=,"),
            "command read": lambda _: self.command("read", self.source),
            "HTTP write": self.write_by_http,
            "HTTP read": lambda _: self.require(read_pages(self.http, self.source)),
            "Python write": self.write_in_python,
            "Python read": lambda _: self.read_in_python(self.source),
            "Python stage": self.stage_in_python,
            "asyncio write": lambda to: asyncio.run(self.write_in_a_task(to)),
            "asyncio read": lambda _: self.require(
                asyncio.run(read_in_a_task(self.cluster.address, self.source))
            ),
            "asyncio stage": lambda to: asyncio.run(self.stage_in_a_task(to)),
        }

    def seconds(self, name: str, run: int) -> float:
        stream = f"{name.replace(' ', '-')}-{len(self.events)}-{run}"
        self.client.create_stream(stream)
        began = time.perf_counter()
        seconds = self.all()[name](stream) or time.perf_counter() - began
        if not name.endswith("read"):
            self.read_in_python(stream)
        self.client.delete_stream(stream)
        return seconds

    def require(self, events: int) -> None:
        assert events == len(self.events)

    def rust(self, *words: str) -> float:
        return float(
            subprocess.check_output([TARGET / "release/examples/timed", self.cluster.address, *words])
        )

    def command(self, *words: str) -> None:
        with self.file.open() as lines:
            command = [str(self.cluster.binary), *words, "--connect", self.cluster.address]
            subprocess.run(
                command, stdin=lines, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, check=True
            )

    def write_by_http(self, stream: str) -> None:
        connection = http.client.HTTPConnection(self.http)
        for first in range(0, len(self.lines), HTTP_BATCH_EVENTS):
            batch = self.lines[first : first + HTTP_BATCH_EVENTS]
            connection.request("POST", f"/v1/streams/{stream}/batch", b"".join(batch))
            assert json.load(connection.getresponse())["stored"] == len(batch)

    def write_in_python(self, stream: str) -> None:
        with self.client.writer(stream) as writer:
            for key, data in self.events:
                writer.write(key, data)

    def read_in_python(self, stream: str) -> None:
        self.require(sum(1 for _ in self.client.reader(stream, until="tail")))

    def stage_in_python(self, stream: str) -> None:
        stage, events = self.client.stage(stream, source=self.source, commit_every=1), 0
        for batch in stage:
            for event in batch:
                batch.write(stream, event.key, event.data)
                events += 1
            if events == len(self.events):
                stage.stop()

    async def write_in_a_task(self, stream: str) -> None:
        async with await (await aio.connect(self.cluster.address)).writer(stream) as writer:
            for key, data in self.events:
                await writer.write(key, data)

    async def stage_in_a_task(self, stream: str) -> None:
        client, events = await aio.connect(self.cluster.address), 0
        stage = client.stage(stream, source=self.source, commit_every=1)
        async for batch in stage:
            for event in batch:
                await batch.write(stream, event.key, event.data)
                events += 1
            if events == len(self.events):
                stage.stop()


def main(cluster: Cluster, folder: Path, only: str) -> None:
    inputs = [Ways(cluster, Path(tempfile.mkdtemp(dir=folder)), *sizes) for sizes in INPUTS]
    print("| |", " | ".join(f"{events:,} events of {size:,} bytes" for events, size in INPUTS), "|")
    for name in (name for name in inputs[0].all() if only in name):
        few, *many = (statistics.median(ways.seconds(name, run) for run in range(RUNS)) for ways in inputs)
        rates = (round(events / seconds, -3) for (events, _), seconds in zip(INPUTS[1:], many, strict=True))
        print(f"| {name} | {few * 1000:.0f} ms |", " | ".join(f"{rate:,.0f}/s" for rate in rates), "|")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "only", nargs="?", default="", help="time only the rows that have this in their names"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, up("release", Path(scratch, "cluster")) as running:
        main(running, Path(scratch), arguments.only)
