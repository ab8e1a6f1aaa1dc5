"""If long-term storage is a folder, every pass of compaction leaves an empty folder there for ever.

Fifty tiny compacted streams have one key each, which is updated once a second. Their live data never grows, but the
storage gains fifty folders every 15 s, and every listing of a container's objects opens them all.
With --control the streams have a retention in place of compaction.
"""

import glob
import os
import time

import anabranch
from lib import main, say

STREAMS, SECONDS = 50, 80


def empty_folders(cluster):
    count = 0
    for folder in glob.glob(f"{cluster.storage}/cluster-*/container-*/stream-*"):
        try:
            count += not os.listdir(folder)
        except OSError:
            pass
    return count


def test(cluster, control):
    cluster.start(controllers=1, log_flags=("--budget", "256MB"))
    client = anabranch.connect(cluster.addresses)
    names = [f"table-{number}" for number in range(STREAMS)]
    for name in names:
        client.create_stream(name, retain_seconds=15 if control else None)
        if not control:
            client.start_compaction(name)
    writers = [client.writer(name) for name in names]
    for second in range(1, SECONDS + 1):
        for ack in [writer.write("card-1", str(second)) for writer in writers]:
            ack.wait(30)
        time.sleep(1)
        if second % 16 == 0:
            say(f"{empty_folders(cluster)} empty folders")
    time.sleep(12)
    if (count := empty_folders(cluster)) > 2 * STREAMS:
        return f"{STREAMS} streams of one key each have left {count} empty folders in {SECONDS} s"


main(test)
