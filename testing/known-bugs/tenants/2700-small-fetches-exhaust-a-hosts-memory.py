"""A reader takes a host far beyond its --memory, with fetches that ask for one byte of a partition whose next batch is large.

The host has --memory 1GB, and is killed at 1.5 GB, as in a container of that size. The reader has one
fetch on each of 220 connections, and is slow to take the replies. With --control each asks for the batch's true size.
"""

import os

from lib import Wire, fetch, main, say, wait_until


def test(cluster, control):
    cluster.start(hosts=1, host_flags=["--memory", "1GB"])
    host = cluster.hosts[0]
    host.watch_memory(1500)
    cluster.create("pictures")
    cluster.write(cluster.ops, "pictures", [os.urandom(8_000_000)], **{"message.max.bytes": 8_300_000})
    token = cluster.token("reader", "--read", "pictures")
    wires = [Wire(cluster, token) for _ in range(220)]
    say(f"the host has {host.megabytes()} MB")
    for wire in wires:
        wire.send("Fetch", 4, **fetch("pictures", [0], most_bytes=8_100_000 if control else 1))
    wait_until(lambda: host.process.poll() is not None, 20)
    say(f"its peak was {host.peak} MB")
    return host.peak > 1500 and f"a host with --memory 1GB reached {host.peak} MB, and was killed"


main(test)
