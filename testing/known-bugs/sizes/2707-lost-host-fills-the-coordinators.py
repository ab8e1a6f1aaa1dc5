"""When a host is lost, the others' coordinators are full, and running transactional producers can commit nothing.

Idle groups' offsets take about half of each shard. Nothing has been refused. Eight producers commit, each under an id and
to a partition that its coordinator knows. Then one host of three is killed, and each tries another transaction.
All settings are the defaults. With --control there are no idle groups.
"""

import time

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from lib import counters, main, require, say

PARTITIONS, GROUPS = 4096, 275


def transact(producer):
    """Tries three times, and aborts when told to. Gives the errors, unless one commits."""
    errors = []
    for _ in range(3):
        try:
            if errors and errors[-1].txn_requires_abort():
                producer.abort_transaction(30)
            producer.begin_transaction()
            producer.produce("out", value="x", partition=0)
            return producer.commit_transaction(30)
        except KafkaException as error:
            errors.append(error.args[0])
            if errors[-1].fatal():
                break
    return errors


def fill(cluster):
    offsets, _filled = [TopicPartition("wide", it, 0) for it in range(PARTITIONS)], 0
    for number in range(GROUPS):
        request = ConsumerGroupTopicPartitions(f"console-consumer-{number}", offsets)
        answer = next(iter(cluster.admin.alter_consumer_group_offsets([request]).values())).result(60)
        require(not any(it.error for it in answer.topic_partitions), f"group {number} was refused before the fault")


def fullness(hosts):
    return [sum(counters(host, "kafka_coordinator_full_percent").values()) for host in hosts]


def test(cluster, control):
    cluster.start()
    cluster.create("wide", PARTITIONS), cluster.create("out")
    producers = [cluster.producer(**{"transactional.id": f"payments-{it}"}) for it in range(8)]
    for producer in producers:
        producer.init_transactions(30)
    if not control:
        fill(cluster)
    require(not any(transact(it) for it in producers), "a transaction failed before the fault")
    say("percent full:", fullness(cluster.hosts))
    cluster.hosts[0].kill()
    time.sleep(20)
    say("percent full:", fullness(cluster.hosts[1:]))
    failed = [errors for it in producers if (errors := transact(it))]
    consumer = cluster.consumer(**{"group.id": "console-consumer-1", "auto.offset.reset": "earliest"})
    consumer.subscribe(["out"])
    message = consumer.poll(20)
    say("a consumer of a known group gets:", message and (message.error() or "a record"))
    if failed:
        fatal, names = sum(it[-1].fatal() for it in failed), [it.name() for it in failed[0]]
        return f"{len(failed)} of 8 running producers can commit nothing, and {fatal} have stopped for good: {names}"


main(test)
