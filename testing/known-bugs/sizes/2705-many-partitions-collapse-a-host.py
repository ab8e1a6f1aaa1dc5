"""A host that leads more than about 1,900 partitions stores under half of a small load, and falls ever further behind.

Two hosts have three topics of 1,200 partitions. One consumer follows them, and one producer writes 300 records a second.
Both keep up. Then a host is killed. All settings are the defaults.
With --control the hosts have --memory 16GB, which raises only the number of partitions that a listener follows.
"""

import os
import random
import subprocess
import time

from lib import counters, java, main, require, say, usage

TOPICS, PARTITIONS, RATE = ["a", "b", "c"], 1200, 300


def test(cluster, control):
    cluster.start(hosts=2, host_flags=["--memory", "16GB"] if control else [])
    for topic in TOPICS:
        cluster.create(topic, PARTITIONS)
    java("ReadAll.java", cluster.bootstrap, ",".join(TOPICS), stdout=subprocess.DEVNULL)
    producer, answers, sent, began = cluster.producer(), [], 0, time.time()
    for second in range(1, 56):
        for _ in range(RATE):
            producer.produce(
                random.choice(TOPICS),
                value=os.urandom(10_000),
                partition=random.randrange(PARTITIONS),
                on_delivery=lambda error, _: answers.append(error),
            )
        sent += RATE
        while time.time() < began + second:
            producer.poll(0.05)
        waiting = sent - answers.count(None)
        if second % 5 == 0:
            evicted = sum(counters(cluster.hosts[0], "kafka_partition_evicted").values())
            say(f"{waiting} of {sent} records wait, {evicted:.0f} evictions, {usage(cluster.hosts[0])[3]} s of CPU")
        if second == 15:
            require(waiting < 3 * RATE, "the load was too much before the fault")
            cluster.hosts[1].kill()
    if waiting > 8 * RATE:
        return f"40 s after the failover, {waiting} of the {40 * RATE} records since then still wait"


main(test)
