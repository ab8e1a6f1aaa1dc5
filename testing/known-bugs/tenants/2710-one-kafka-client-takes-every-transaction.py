"""A Kafka client that may write to one topic opens every transaction that the cluster has room for, for twelve hours.

No other client can then begin one, whether Kafka's or native. Revoking its token and `client free` do not help.
All limits are the defaults, and its quota of open transactions is 20,000. It takes about two minutes. With --control it opens
only 20,000.
"""

import json
import time

import anabranch
from confluent_kafka import KafkaException, Producer
from lib import Wire, background, main, require, say, wait_until

CONNECTIONS = 300


def open_transactions(cluster, token, count):
    """Stops at the count, or once hardly any more are taken. Gives how many it has opened."""
    finder = Wire(cluster, token)
    pools = {host.ip: [Wire(cluster, token, host.ip) for _ in range(CONNECTIONS // 3)] for host in cluster.hosts}
    waiting, opened, refused, number, end = {ip: [] for ip in pools}, 0, 0, 0, time.time() + 240
    while opened < count and refused < CONNECTIONS // 2 and time.time() < end:
        ids = [f"t{number + i}" for i in range(CONNECTIONS)]
        number += CONNECTIONS
        for it in finder.call("FindCoordinator", 4, KeyType=1, CoordinatorKeys=ids)["Coordinators"]:
            waiting.get(it["Host"], []).append(it["Key"])
        turn = [(wire, waiting[ip].pop()) for ip, pool in pools.items() for wire in pool if waiting[ip]][
            : count - opened
        ]
        for wire, name in turn:
            wire.send("InitProducerId", 1, TransactionalId=name, TransactionTimeoutMs=12 * 3600_000)
        for wire, name in turn:
            it = wire.answer()
            wire.send(
                "AddPartitionsToTxn",
                1,
                V3AndBelowTransactionalId=name,
                V3AndBelowProducerId=it["ProducerId"],
                V3AndBelowProducerEpoch=it["ProducerEpoch"],
                V3AndBelowTopics=[{"Name": "own", "Partitions": [0]}],
            )
        for wire, _ in turn:
            code = wire.answer()["ResultsByTopicV3AndBelow"][0]["ResultsByPartition"][0]["PartitionErrorCode"]
            opened, refused = opened + (code == 0), refused + (code != 0)
    return opened


def try_both(cluster, token):
    """Gives the errors of another client's transactions."""
    errors = ["native: no transaction within 10 s"]

    def write():
        with anabranch.connect(cluster.addresses, ca=cluster.ca, token=token).transaction() as transaction:
            transaction.write("payments", "key", b"value")
        errors.clear()

    background(write).join(10)
    found = list(errors)
    try:
        producer = Producer(cluster.settings(token, **{"transactional.id": "other"}))
        producer.init_transactions(10), producer.begin_transaction(), producer.produce("orders", b"value")
        producer.commit_transaction(10)
    except KafkaException as error:
        found.append(f"Kafka: {error.args[0].str()}")
    return found


def test(cluster, control):
    cluster.start()
    cluster.create("own"), cluster.create("orders"), cluster.run("stream", "create", "payments")
    other, token = (
        cluster.token("other", "--write", "payments", "--write", "orders"),
        cluster.token("greedy", "--write", "own"),
    )
    require(not (errors := try_both(cluster, other)), errors)
    for host in cluster.hosts:  # Loads every shard, so that the later connections are newer than their coordinators.
        wire = Wire(cluster, token, host.ip)
        require(
            wait_until(lambda: wire.call("ListTransactions", 0)["ErrorCode"] == 0, 20),  # noqa: B023
            "a coordinator does not load",  # noqa: B023, RUF100
        )
    opened = open_transactions(cluster, token, 20_000 if control else 100_000)
    say(f"it has opened {opened} transactions. The other client gets", try_both(cluster, other))
    for it in map(json.loads, cluster.run("token", "list", "--json").stdout.splitlines()):
        if it["principal"]["client"] == "greedy":
            cluster.run("token", "revoke", it["id"])
    say("client free:", cluster.run("client", "free", "greedy", check=False).stdout.strip())
    errors = try_both(cluster, other)
    return errors and f"one client has {opened} open transactions, and even after `client free` another gets {errors}"


main(test)
