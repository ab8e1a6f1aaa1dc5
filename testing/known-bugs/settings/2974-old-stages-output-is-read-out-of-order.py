"""A stage with the client of 0.4.0 writes 1 to 20 for each of 16 keys to a topic. This release reads the topic.

Each key's values must come in order, and `latest` must give 20. The control runs the stage with this release's client.
"""

import collections
import os
import subprocess
import sys

import anabranch
from lib import Cluster, main, say

STAGE = """
import sys, anabranch
client = anabranch.connect(sys.argv[1])
stage = client.stage("copy", source="in", commit_every=0.2)
for batch in stage:
    for event in batch:
        batch.write("out", key=event.key, data=event.data)
"""


def test(control):
    cluster = Cluster()
    client = anabranch.connect(cluster.addresses)
    client.create_stream("in", segments=1)
    client.create_stream("out", partitions=4)
    python = sys.executable if control else os.environ["PREVIOUS_PYTHON"]
    stage = subprocess.Popen([python, "-c", STAGE, cluster.addresses], stdout=subprocess.DEVNULL)
    for value in range(1, 21):
        with client.writer("in") as writer:
            for key in range(16):
                writer.write(f"k{(key + value) % 16}", str(value))
        while len(list(client.reader("out", until="tail"))) < value * 16:
            if stage.poll() is not None:
                raise RuntimeError("the stage has ended")
    stage.kill()
    values = collections.defaultdict(list)
    for event in client.reader("out", until="tail"):
        values[event.key].append(int(event.data))
    disordered = {key: it for key, it in values.items() if it != sorted(it)}
    say(disordered)
    stale = [key for key in values if client.latest("out", key).data != b"20"]
    last = sum(it[-1] != 20 for it in values.values())
    if disordered or stale:
        return f"of 16 keys, {len(disordered)} are out of order, {last} end with an old value; stale latest: {stale}"
    return None


main(test)
