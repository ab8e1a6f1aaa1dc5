"""A Kafka group commits under release 0.4.0, and stops with records unread. The cluster is upgraded and finalised.

`stream delete` must then need force. The control commits once more after the upgrade.
"""

import os
import time

from confluent_kafka import TopicPartition
from lib import Cluster, main


def test(control):
    cluster = Cluster(program=os.environ["PREVIOUS_ANABRANCH"])
    cluster.topic("orders", 1)
    cluster.write("orders", range(100))

    def commit():
        consumer = cluster.consumer("nightly")
        consumer.commit(offsets=[TopicPartition("orders", 0, 10)], asynchronous=False)
        consumer.close()

    commit()
    cluster.upgrade()
    if control:
        commit()
    time.sleep(15)
    cluster.run("stream", "delete", "orders", check=False)
    if "orders" not in cluster.run("stream", "list"):
        return "the topic was deleted without force, with 90 records that a group had yet to read"
    return None


main(test)
