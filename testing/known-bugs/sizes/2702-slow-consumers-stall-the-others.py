"""Slow consumers of one topic stall a prompt consumer of another, at its tail.

Twenty Java consumers with the default settings take 40 ms over each record of a backlog of 90 MB. Each asks for its next
reply before it has handled the last. Another topic gets ten records a second, which one consumer follows. There is no fault.
With --control the twenty take 1 ms over each record, and so get far more from the host.
"""

import os
import time

from confluent_kafka import TopicPartition
from lib import java, main, require, say


def test(cluster, control):
    cluster.start(hosts=1)
    cluster.create("backlog", 8), cluster.create("live")
    producer = cluster.producer(**{"batch.size": 50_000})
    for number in range(9000):
        producer.produce("backlog", value=os.urandom(10_000), partition=number % 8)
    require(producer.flush(60) == 0, "a write failed")
    consumer, waiting, longest, began = cluster.consumer(), [], 0, time.time()
    consumer.assign([TopicPartition("live", 0, 0)])
    for step in range(1, 601):
        if step == 50:
            require(longest < 3, "it was slow before the others began")
            java("SlowReaders.java", cluster.bootstrap, "backlog", 20, 1 if control else 40)
        producer.produce("live", value=os.urandom(30_000), on_delivery=lambda *_: waiting.append(time.time()))
        while time.time() < began + step / 10:
            producer.poll(0)
            records = sum(not it.error() for it in consumer.consume(100, 0.02))
            while len(waiting) < records:
                producer.poll(0.01)
            del waiting[:records]
            longest = max([longest] + [time.time() - it for it in waiting[:1]])
        if step % 100 == 0:
            say(f"the longest wait from acknowledgement to delivery is {longest:.1f} s")
    if longest > 6:
        return f"beside twenty slow consumers of another topic, a consumer at the tail got nothing for {longest:.0f} s"


main(test)
