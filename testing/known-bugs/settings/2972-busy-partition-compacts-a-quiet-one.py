"""A compacted topic has two partitions, segment.bytes of 1 MiB and a consumer. One partition gets three records.

Kafka keeps them all, since they are in that partition's newest file. Here the other partition gets 5 MB, except in
the control. It supports --kafka.
"""

import os
import sys
import time

from lib import Cluster, Kafka, main, say, wait_until


def test(control):
    cluster = Kafka() if "--kafka" in sys.argv else Cluster()
    cluster.topic("table", 2, {"cleanup.policy": "compact", "segment.bytes": str(1 << 20)})
    cluster.read("table", 2)
    time.sleep(2)
    producer = cluster.producer()
    for value in ["1", "2", "3"]:
        producer.produce("table", value, "quiet", partition=0)
        producer.flush(20)

    def quiet():
        for _ in range(0 if control else 5):
            producer.produce("table", os.urandom(25_000).hex(), "busy", partition=1)
        producer.flush(20)
        return [offset for partition, offset, _, _ in cluster.read("table", 2) if partition == 0]

    say("the quiet partition has", quiet())
    if wait_until(lambda: quiet() != [0, 1, 2], 100, 2):
        return f"the quiet partition has only the offsets {quiet()} of 0 to 2, long before segment.ms"
    return None


main(test)
