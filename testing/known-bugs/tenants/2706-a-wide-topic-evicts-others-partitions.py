"""One idle consumer of a topic with 4,096 partitions keeps evicting other clients' partitions from the listener.

It is librdkafka with its defaults, and may read only that topic. Another client's writes are then left in doubt, and
stored twice, in a cluster without any fault. With --control the topic has 1,500 partitions.
"""

import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import OffsetSpec
from lib import Bystander, main, say

SECONDS = 40


def test(cluster, control):
    cluster.start(hosts=1)
    partitions = 1500 if control else 4096
    cluster.create("wide", partitions), cluster.create("orders")
    bystander = Bystander(cluster, "orders")
    consumer = Consumer(cluster.settings(cluster.token("wide", "--read", "wide"), **{"group.id": "wide"}))
    consumer.assign([TopicPartition("wide", i, 0) for i in range(partitions)])
    began = time.time()
    while time.time() < began + SECONDS:
        consumer.poll(1)
    written = len(bystander.written)
    asked = TopicPartition("orders", 0)
    stored = cluster.admin.list_offsets({asked: OffsetSpec.latest()}, request_timeout=30)[asked].result(40).offset
    extra = stored - len(bystander.written) - 1  # One may be on its way.
    say(
        f"the other client wrote {written} records, and {stored} are stored. Its longest waits were {bystander.longest_pauses(began)} s"
    )
    return (
        extra > 0
        and f"beside an idle consumer, at least {extra} of another client's {written} records were stored twice"
    )


main(test)
