"""A client that has begun four large requests, and sends no more of them, stops every other client's batches of over 32 KiB.

Its token may only read one other topic. It sends six bytes on each connection, and the next six when that is closed.
With --control the requests that it begins are small.
"""

import struct
import time

from lib import Bystander, Wire, background, main, say

SECONDS = 45


def test(cluster, control):
    cluster.start()
    cluster.create("orders")
    bystander, token = Bystander(cluster, "orders", 50_000), cluster.token("other", "--read", "other")
    leader = cluster.leader("orders")

    def begin_requests():
        while True:
            wire = Wire(cluster, token, leader.ip, timeout=None)
            wire.socket.sendall(struct.pack(">ih", 1000 if control else 16 << 20, 0))
            try:
                wire.socket.recv(1)
            except OSError:
                pass

    began = time.time()
    for _ in range(4):
        background(begin_requests)
    time.sleep(SECONDS)
    pause, count = bystander.longest_pauses(began)[0], sum(it > began + 1 for it in bystander.written)
    say(f"the other client wrote {count} records in {SECONDS} s, and its longest wait was {pause} s")
    return pause > 10 and f"another client's producer waited {pause} s, and wrote {count} records in {SECONDS} s"


main(test)
