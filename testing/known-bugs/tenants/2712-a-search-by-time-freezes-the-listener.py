"""One ListOffsets by time stops a host's listener for all its clients, if it must pass well compressed batches.

The topic has 300 sound batches of 577 bytes, which each unpack to 16 MB, and all but the last record have been deleted.
With --produce the client only writes such batches, on 60 connections. With --control the batches unpack to 16 KB.
"""

import sys
import time

from lib import Bystander, Wire, background, dense_batch, main, say, write_copies


def test(cluster, control):
    cluster.start(hosts=1)
    cluster.create("own"), cluster.create("orders")
    token, batch = cluster.token("tenant", "--admin", "own"), dense_batch(8_000 if control else 8_000_000)
    wire, bystander = Wire(cluster, token, timeout=100), Bystander(cluster, "orders")
    if "--produce" in sys.argv:
        wires, began = [Wire(cluster, token, timeout=100) for _ in range(60)], time.time()
        for thread in [background(write_copies, it, "own", batch, 10) for it in wires]:
            thread.join()
    elif write_copies(wire, "own", batch, 300):
        wire.call("DeleteRecords", 1, Topics=[{"Name": "own", "Partitions": [{"Offset": 299}]}], TimeoutMs=10_000)
        began = time.time()
        say(wire.call("ListOffsets", 1, ReplicaId=-1, Topics=[{"Name": "own", "Partitions": [{"Timestamp": 0}]}]))
    else:
        return say("the batches are refused")
    time.sleep(1)
    pause = max(bystander.longest_pauses(began))
    say(f"the other client's longest wait was {pause} s")
    return pause > 4 and f"one client's compressed batches made another client wait {pause} s"


main(test)
