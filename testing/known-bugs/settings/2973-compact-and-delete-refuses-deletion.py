"""A topic has cleanup.policy=compact,delete and no retention.ms. DeleteRecords must work, and so must a later limit.

The control gives it retention.ms from the start. It supports --kafka, and --previous for release 0.4.0.
"""

import os
import sys

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from lib import Cluster, Kafka, main, wait_until


def test(control):
    program = os.environ["PREVIOUS_ANABRANCH"] if "--previous" in sys.argv else "anabranch"
    cluster = Kafka() if "--kafka" in sys.argv else Cluster(program=program)
    limit = {"retention.ms": "864000000"} if control else {}
    cluster.topic("table", 1, {"cleanup.policy": "compact,delete", **limit})
    producer = cluster.producer()
    for value in range(5):
        producer.produce("table", str(value), "key")
    producer.flush(20)
    if isinstance(cluster, Cluster):
        wait_until(lambda: len(cluster.run("read", "table").split()) < 5, 75, 2)
    admin = AdminClient({"bootstrap.servers": cluster.brokers, "log_level": 0})
    week = ConfigEntry("retention.ms", "604800000", incremental_operation=AlterConfigOpType.SET)
    calls = {
        "DeleteRecords": admin.delete_records([TopicPartition("table", 0, 2)]),
        "retention.ms": admin.incremental_alter_configs([ConfigResource("topic", "table", incremental_configs=[week])]),
    }
    refused = []
    for name, answers in calls.items():
        try:
            next(iter(answers.values())).result(30)
        except KafkaException as error:
            refused.append(f"{name} gets {error.args[0].name()}")
    return ", and ".join(refused)


main(test)
