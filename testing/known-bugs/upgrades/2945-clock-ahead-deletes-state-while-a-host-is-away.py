"""One machine's clock that is ahead still deletes every value with a `ttl`, if the other machine's host is away. (K3)

Two hosts run on two machines. A worker on the second puts 20 values with a `ttl` of a day. The first machine restarts
with its clock a week ahead. The second then fails, and a worker on the first takes over. With --control its host
stays up.
"""

import sys
import time

import anabranch
from lib import CONTROL, Cluster, clock, kill, main, spawn

WORKER = """
import sys, anabranch
stage = anabranch.connect(sys.argv[1]).stage("count", source="in", commit_every=0.1, member_timeout=2)
for batch in stage:
    for event in batch:
        count = int(batch.state.get(event.key, b"0")) + 1
        batch.state.put(event.key, str(count), ttl=86400)
        batch.write("out", key=event.key, data=str(count))
"""
WEEK = 7 * 86400


def test():
    cluster = Cluster([0, 0])
    client = anabranch.connect(cluster.hosts[0])
    client.create_stream("in", segments=1)
    client.create_stream("out", segments=1)
    output = client.reader("out")

    def counts():
        with client.writer("in") as writer:
            for key in range(20):
                writer.write(key=str(key), data="x")
        return [int(next(output).data) for _ in range(20)]

    first = spawn([sys.executable, "-c", WORKER, cluster.hosts[1]], "worker.log")
    print("the first worker counts", counts())
    kill(first)
    cluster.restart("host", 0, env=clock(WEEK))
    if not CONTROL:
        kill(cluster.nodes["host", 1])
    time.sleep(2)
    spawn([sys.executable, "-c", WORKER, cluster.hosts[0]], "worker.log", clock(WEEK))
    lost = counts().count(1)
    return lost and f"{lost} of 20 values with a ttl of a day were deleted after a few seconds"


main(test)
