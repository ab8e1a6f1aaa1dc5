"""One Python process writes 1 KB events as fast as it can: this package, against confluent-kafka.

Each store has three servers on this machine, and keeps three copies. Contenders take turns. A run is a new
process and a new stream, is timed from its first write until its last is acknowledged, and is then counted.
The disk is synced before each run, so that none has to write what the last one left in the page cache.
Exits with 1 unless this package's median is at least the best of Kafka's.
"""

import argparse
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import cycle, islice
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

from cluster import TARGET, up
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

import anabranch

SEGMENTS = 12
KEYS = [b"card-%d" % card for card in range(10_000)]
DATA = os.urandom(1024)
# Anabranch syncs before it acknowledges. So does the first of these, and the second is Kafka as usually run.
KAFKA_STORES = ["kafka", "kafka-no-fsync"]
KAFKA_LINGERS_MS = [5, 100]
KAFKA_PRODUCER = {
    "acks": "all",
    "enable.idempotence": True,
    "batch.size": 1_000_000,
    "message.max.bytes": 2 << 20,
    "queue.buffering.max.kbytes": 65_536,
    "socket.nagle.disable": True,
    "enable.metrics.push": False,
}
ANSWER_WITHIN = 60


class Run(NamedTuple):
    events_per_s: float
    cpu_us_per_event: float


def timed(events: int, write: Callable[[Iterator[bytes]], None]) -> Run:
    began, cpu = time.perf_counter(), time.process_time()
    write(islice(cycle(KEYS), events))
    return Run(events / (time.perf_counter() - began), (time.process_time() - cpu) / events * 1e6)


def run_anabranch(address: str, name: str, events: int) -> Run:
    def write(keys: Iterator[bytes]) -> None:
        for key in keys:
            writer.write(key, DATA)
        writer.flush()

    client = anabranch.connect(address)
    client.create_stream(name, segments=SEGMENTS)
    writer = client.writer(name)
    write(iter(KEYS))
    run = timed(events, write)
    assert sum(map(len, iter(client.reader(name, until="tail").read, []))) == len(KEYS) + events
    client.delete_stream(name)
    return run


def run_kafka(addresses: str, linger_ms: int, name: str, events: int) -> Run:
    def write(keys: Iterator[bytes]) -> None:
        for key in keys:
            while True:
                try:
                    producer.produce(name, DATA, key)
                    break
                except BufferError:
                    producer.poll(0.001)
        assert producer.flush() == 0

    servers: dict[str, Any] = {"bootstrap.servers": addresses, "log_level": 3}
    admin = AdminClient(servers)
    admin.create_topics([NewTopic(name, SEGMENTS, replication_factor=3)])[name].result()
    # Without a report for each event, Kafka's loop need not poll. A failure still shows in the count.
    tuning = {"linger.ms": linger_ms, "delivery.report.only.error": True}
    producer = Producer({**servers, **KAFKA_PRODUCER, **tuning})
    write(iter(KEYS))
    run = timed(events, write)
    consumer = Consumer({**servers, "group.id": name})
    ends = [consumer.get_watermark_offsets(TopicPartition(name, n), ANSWER_WITHIN) for n in range(SEGMENTS)]
    assert sum(end for _, end in ends) == len(KEYS) + events
    consumer.close()
    admin.delete_topics([name])[name].result()
    return run


@contextmanager
def brokers(store: str) -> Iterator[str]:
    command = [str(TARGET / "release/anabranch-bench"), "brokers", f"--store={store}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        yield process.stdout.readline().strip() or sys.exit("the brokers did not start")


def compete(
    contenders: dict[str, Callable[[str, int], Run]], events: int, rounds: range
) -> dict[str, list[Run]]:
    """Rounds below 1 are not counted, so that compiling the brokers' code is not."""
    runs: dict[str, list[Run]] = {name: [] for name in contenders}
    for number in rounds:
        for name, contender in contenders.items():
            os.sync()
            with multiprocessing.get_context("spawn").Pool(1) as process:
                run = process.apply(contender, (f"bench-{uuid.uuid4().hex}", events))
            print(f"{f'round {number}' if number > 0 else 'warm-up':<9} {name:<32} {run.events_per_s:>9,.0f}")
            if number > 0:
                runs[name].append(run)
    return runs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=1_000_000, help="in each run")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--warm-ups", type=int, default=1)
    arguments = parser.parse_args()
    with ExitStack() as servers:
        folder = Path(servers.enter_context(tempfile.TemporaryDirectory()))
        address = servers.enter_context(up("release", folder)).address
        contenders: dict[str, Callable[[str, int], Run]] = {"anabranch": partial(run_anabranch, address)}
        for store in KAFKA_STORES:
            addresses = servers.enter_context(brokers(store))
            for linger_ms in KAFKA_LINGERS_MS:
                contenders[f"{store}, linger {linger_ms} ms"] = partial(run_kafka, addresses, linger_ms)
        runs = compete(contenders, arguments.events, range(1 - arguments.warm_ups, 1 + arguments.rounds))

    print(f"\n{'events/s':<32} {'median':>9} {'least':>9} {'most':>9}  client CPU per event")
    medians = {}
    for name, results in runs.items():
        rates, cpu = zip(*results, strict=True)
        medians[name] = median(rates)
        print(
            f"{name:<32} {medians[name]:>9,.0f} {min(rates):>9,.0f} {max(rates):>9,.0f}  {median(cpu):.1f} us"
        )
    ours = medians.pop("anabranch")
    for store in KAFKA_STORES:
        best = max(rate for name, rate in medians.items() if name.startswith(f"{store},"))
        print(f"{ours / best:.2f} times the best of {store}")
    sys.exit(ours < max(medians.values()))


if __name__ == "__main__":
    main()
