"""An HTTP read of one key of a well compressed topic freezes its host. One at each host stops the whole cluster.

The topic has 300 sound batches of 577 bytes, and its client has rights to no other. Each unpacks to 16 MB. Another client
writes to a plain stream meanwhile. With --control the batches unpack to 16 KB.
"""

import re
import time

import anabranch
from lib import Wire, background, dense_batch, main, require, say, wait_until, write_copies


def test(cluster, control):
    cluster.start()
    cluster.create("own"), cluster.run("stream", "create", "payments")
    token = cluster.token("tenant", "--read", "own", "--write", "own")
    wire = Wire(cluster, token, cluster.leader("own").ip, timeout=100)
    if not write_copies(wire, "own", dense_batch(8_000 if control else 8_000_000), 300):
        return say("the batches are refused")
    client = anabranch.connect(cluster.addresses, ca=cluster.ca, token=cluster.token("other", "--write", "payments"))
    writer, times = client.writer("payments"), []

    def write():
        while True:
            writer.write("key", b"value").wait(), times.append(time.time()), time.sleep(0.05)

    background(write)
    require(wait_until(lambda: len(times) > 10, 20), "the other client cannot write")
    read = lambda host: say(
        "a read gets", cluster.http(token, "/v1/streams/own/events?key=b&from=head", host=host, timeout=80)[0]
    )
    for thread in [background(read, host) for host in range(3)]:
        thread.join()
    count = len(times)
    wait_until(lambda: len(times) > count + 10, 30)
    pause = round(max(b - a for a, b in zip(times, times[1:] + [time.time()])), 1)
    down = sorted(set(re.findall(r"a host is down host=(\w+)", cluster.logs())))
    say(f"the other client's longest wait was {pause} s, and the hosts that were down are {down}")
    return (
        pause > 5 or down
    ) and f"three reads took down the hosts {down}, and another client's write waited {pause} s"


main(test)
