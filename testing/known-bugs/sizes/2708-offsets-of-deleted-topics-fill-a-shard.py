"""A group's offsets for deleted topics are never freed, and in the end its shard refuses every new offset.

One group commits offsets for a topic, which is then deleted. That is repeated with new topics, so it never has more than
one topic's offsets that count. There is no fault, and all settings are the defaults.
With --control the topic is made again under one name, which does replace the old rows.
"""

import time

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from lib import main, say

PARTITIONS, ROUNDS = 4096, 25


def commit(consumer, topic, partitions):
    offsets = [TopicPartition(topic, it, 1) for it in range(partitions)]
    try:
        return next((it.error for it in consumer.commit(offsets=offsets, asynchronous=False) if it.error), None)
    except KafkaException as error:
        return error.args[0]


def test(cluster, control):
    cluster.start()
    consumer = cluster.consumer(**{"group.id": "archiver"})
    for number in range(ROUNDS):
        topic = "day" if control else f"day-{number}"
        cluster.create(topic, PARTITIONS)
        if error := commit(consumer, topic, PARTITIONS):
            time.sleep(15)
            error = commit(consumer, topic, PARTITIONS)
        if error:
            asked = cluster.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("archiver")])
            shown = len(asked["archiver"].result(30).topic_partitions)
            say("status:", cluster.run("status", check=False).stdout.strip().splitlines()[0])
            return f"after {number} deleted topics a commit gets {error.name()}, though the only group shows {shown} offsets"
        cluster.admin.delete_topics([topic])[topic].result(30)


main(test)
