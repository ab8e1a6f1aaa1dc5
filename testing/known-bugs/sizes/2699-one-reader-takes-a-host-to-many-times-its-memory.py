"""One consumer that reads old records takes a host to several times its --memory.

The host has --memory 1GB, which is its default in a container of 1.5 GB. A topic of 256 partitions has 800 MB of text in
long-term storage, and one consumer reads it from the start, twice. There is no fault.
With --control it has --memory 490MB, below which the allocator holds only what is in use.
"""

import os
import time

from confluent_kafka import TopicPartition
from lib import main, require, say, usage

PARTITIONS, RECORDS = 256, 80_000


def test(cluster, control):
    memory_mb = 490 if control else 1000
    host = cluster.start(hosts=1, host_flags=["--memory", f"{memory_mb}MB"]).hosts[0]
    cluster.create("logs", PARTITIONS)
    producer = cluster.producer()
    for number in range(RECORDS):
        producer.produce("logs", value=os.urandom(2500).hex().encode() * 2, partition=number % PARTITIONS)
        if number % 5000 == 4999:
            require(producer.flush(60) == 0, "a write failed")
    time.sleep(12)
    say("written: %d MB, %d threads" % usage(host)[:2])  # noqa: UP031
    for _ in range(2):
        consumer, records, end = cluster.consumer(), 0, time.time() + 30
        consumer.assign([TopicPartition("logs", it, -2) for it in range(PARTITIONS)])
        while records < RECORDS and time.time() < end and usage(host)[0] < 3 * memory_mb:
            records += sum(not it.error() for it in consumer.consume(1000, 0.2))
        consumer.close()
        megabytes, threads, *_ = usage(host)
        say(f"{records} read: {megabytes} MB, {threads} threads")
        if megabytes > 2 * memory_mb:
            return f"a host with --memory {memory_mb}MB has {megabytes} MB resident, with {threads} threads"


main(test)
