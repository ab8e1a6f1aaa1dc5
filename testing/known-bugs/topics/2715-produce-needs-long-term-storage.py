"""Writes complete without long-term storage while the log has room (P1), and a reader at the tail gets them.

A topic's first records are tiered, and the file store is then killed. The partition's host is killed too, so that
another listener leads it. A native write goes through. Kafka's Produce must too. With --control the file store stays up.
With --idle no host is killed, but the topic is left alone for 320 s before the outage.
"""

import os
import sys
import time

from lib import Node, await_port, main, megabytes, require, say, wait_until


def test(cluster, control):
    store = Node(
        cluster,
        "store",
        ["anabranch", "file-store", "--data-dir", f"{cluster.dir}/files", "--listen", "127.0.0.8:7404"],
        "127.0.0.8",
        7404,
    ).start()
    await_port(store.ip, store.port)
    cluster.storage = "file-store://127.0.0.8:7404"
    cluster.start(host_flags=["--tier-after", "1s"])
    cluster.create("payments")
    cluster.write("payments", [("card", os.urandom(1000)) for _ in range(200)])
    require(wait_until(lambda: megabytes(f"{cluster.dir}/files") >= 0.1, 30), "nothing was tiered")
    time.sleep(320 if "--idle" in sys.argv else 5)
    leader = cluster.leader("payments")
    if not control:
        store.kill()
    if "--idle" not in sys.argv:
        leader.kill()
        time.sleep(3)
    cluster.run("write", "payments", "--key-separator", ":", "--wait", "20s", input="card:native\n")
    say("a native write is acknowledged")

    answers, producer = [], cluster.producer()
    producer.produce("payments", key="card", value="kafka", on_delivery=lambda error, _: answers.append(error))
    if producer.flush(45) or answers != [None]:
        store.start()
        say("once storage is back, the write is", "still waiting" if producer.flush(40) else "answered")
        return "with storage away and the log nearly empty, Produce got no acknowledgement in 45 s, though a native write did"


main(test)
