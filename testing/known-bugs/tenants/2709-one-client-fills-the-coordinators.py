"""A client that may read one topic fills the coordinators with members that wait to join, which its share does not count.

No other client can then start a consumer in a group, or a transactional producer, for the hour that those members' sessions
last. With --offsets there is one host, and the client only commits offsets: its share of each shard leaves nothing of the
limit for all shards. With --control it stops after 20 MB.
"""

import select
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer
from lib import Wire, background, main, require, say, wait_until

HOUR_MS, OFFSETS = 3600_000, "--offsets" in sys.argv


def coordinators(cluster, token, names):
    ask = lambda: Wire(cluster, token).call("FindCoordinator", 4, CoordinatorKeys=names)["Coordinators"]
    require(wait_until(lambda: all(it["Host"] for it in ask()), 20), "no coordinator")
    return {it["Key"]: it["Host"] for it in ask()}


def join(wire, group, metadata_bytes):
    return wire.send(
        "JoinGroup",
        1,
        GroupId=group,
        SessionTimeoutMs=HOUR_MS,
        RebalanceTimeoutMs=HOUR_MS,
        ProtocolType="consumer",
        Protocols=[{"Name": "range", "Metadata": bytes(metadata_bytes)}],
    )


def fill(cluster, token, most_bytes):
    """Adds to each group until it refuses, and then goes round again with less. Gives how many bytes were taken."""
    groups, taken, end = coordinators(cluster, token, [f"g{i}" for i in range(300)]), 0, time.time() + 100
    wires, partitions = {host.ip: Wire(cluster, token, host.ip) for host in cluster.hosts}, dict.fromkeys(groups, 0)

    def add_member(group, ip, size):
        wire = join(wires[ip], group, size)
        if select.select([wire.socket], [], [], 0.03)[0]:
            return wire.answer()["ErrorCode"] == 0
        wire.socket.close()
        wires[ip] = Wire(cluster, token, ip)
        return True

    def add_offsets(group, ip, size):
        count = max(size // 4000, 1)
        asked = [
            {"PartitionIndex": partitions[group] + i, "CommittedMetadata": "m" * min(size, 4000)} for i in range(count)
        ]
        answer = wires[ip].call("OffsetCommit", 2, GroupId=group, Topics=[{"Name": "own", "Partitions": asked}])
        is_taken = answer["Topics"][0]["Partitions"][0]["ErrorCode"] == 0
        partitions[group] += count * is_taken
        return is_taken

    for group, ip in {} if OFFSETS else groups.items():  # The first member never joins again, so the others wait.
        require(wait_until(lambda: join(wires[ip], group, 0).answer()["ErrorCode"] == 0, 10, 0.05), "cannot join")  # noqa: B023
    for size in (900_000, 200_000, 40_000, 8_000, 1_500, 300, 0)[OFFSETS:]:
        for group, ip in groups.items():
            while (
                time.time() < end and taken < most_bytes and (add_offsets if OFFSETS else add_member)(group, ip, size)
            ):
                taken += size
    return taken


def refusals(cluster, token, name):
    """Starts ten consumers and ten transactional producers of another client."""
    errors = []

    def consume(i):
        consumer = Consumer(cluster.settings(token, **{"group.id": f"{name}{i}", "auto.offset.reset": "earliest"}))
        consumer.subscribe(["orders"])
        message = consumer.poll(15)
        if message is None or message.error():
            errors.append(message.error().str() if message is not None else "no record")

    def produce(i):
        try:
            Producer(cluster.settings(token, **{"transactional.id": f"{name}{i}"})).init_transactions(15)
        except KafkaException as error:
            errors.append(error.args[0].str())

    for thread in [background(work, i) for work in (consume, produce) for i in range(10)]:
        thread.join(40)
    return errors


def test(cluster, control):
    cluster.start(hosts=1 if OFFSETS else 3)
    cluster.create("own", 4096), cluster.create("orders"), cluster.write(cluster.ops, "orders", [b"first"])
    other = cluster.token("other", "--read", "orders", "--write", "orders")
    require(not (errors := refusals(cluster, other, "before")), errors)
    taken = fill(cluster, cluster.token("greedy", "--read", "own"), 20e6 if control else 1e9)
    errors = refusals(cluster, other, "after")
    say(f"one client has {taken / 1e6:.0f} MB. Of another's 20 programs, {len(errors)} fail:", set(errors))
    return errors and f"one client has filled the coordinators, and {len(errors)} of another's 20 programs cannot start"


main(test)
