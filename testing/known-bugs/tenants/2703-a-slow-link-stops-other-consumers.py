"""Eight consumers read a backlog over a link of 20 Mbit/s. Another client's consumer, beside the host, then nearly stops.

All are librdkafka with its defaults. With --control the link has no limit.
"""

import itertools
import json
import os
import subprocess
import sys
import time

from confluent_kafka import Consumer, TopicPartition
from lib import background, main, require, say, spawn, wait_until

PARTITIONS = 16


def read_again_and_again(settings, topic, times):
    consumer = Consumer({**settings, "group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True})
    while True:
        consumer.assign([TopicPartition(topic, i, 0) for i in range(PARTITIONS)])
        ended = 0
        while ended < PARTITIONS:
            messages = consumer.consume(50, 0.1)
            ended += sum(bool(it.error()) for it in messages)
            if any(not it.error() for it in messages):
                times.append(time.time())


def test(cluster, control):
    cluster.start(hosts=1)
    for topic in ("backlog", "orders"):
        cluster.create(topic, PARTITIONS)
        for partition in range(PARTITIONS):
            cluster.write(cluster.ops, topic, [os.urandom(100_000)] * 80, partition)
    times = []
    background(read_again_and_again, cluster.settings(cluster.token("other", "--read", "orders")), "orders", times)
    require(wait_until(lambda: times, 30), "the other client cannot read")
    settings = cluster.settings(cluster.token("remote", "--read", "backlog"))
    child = spawn(
        "unshare", "--net", sys.executable, __file__, "--consumers", json.dumps(settings), stdin=subprocess.PIPE
    )
    require(
        wait_until(lambda: os.readlink(f"/proc/{child.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10),
        "no namespace",
    )
    there = f"nsenter -t {child.pid} -n"
    subprocess.run(
        f"""set -e
        ip link add near type veth peer name far netns {child.pid}
        ip address add 10.9.0.1/24 dev near; ip link set near up; echo 1 > /proc/sys/net/ipv4/conf/near/route_localnet
        {there} sh -ec 'ip address add 10.9.0.2/24 dev far; ip link set far up
            echo 1 > /proc/sys/net/ipv4/conf/far/route_localnet; ip route add 127.0.0.0/8 via 10.9.0.1'
        {"" if control else "tc qdisc add dev near root tbf rate 20mbit burst 64kb latency 50ms"}""",
        shell=True,
        check=True,
    )
    child.stdin.close()
    began = time.time()
    time.sleep(45)
    sent = json.loads(subprocess.check_output(["ip", "-s", "-j", "link", "show", "near"]))[0]["stats64"]["tx"]["bytes"]
    require(sent > 10e6, "the remote client has not read")
    times = [began, *(it for it in times if it > began), time.time()]
    pause = round(max(b - a for a, b in itertools.pairwise(times)), 1)
    say(
        f"the remote client read {sent / 1e6:.0f} MB. The other had {len(times) - 2} batches, and waited {pause} s at the longest"
    )
    return pause > 5 and f"beside a client on a slow link, another's consumer got nothing for {pause} s"


if "--consumers" in sys.argv:
    sys.stdin.read()
    for thread in [background(read_again_and_again, json.loads(sys.argv[-1]), "backlog", []) for _ in range(8)]:
        thread.join()
main(test)
