"""A stage with the client of 0.4.0 has written 20 keys to a compacted topic. This release then deletes every key.

No key may have a value again. Tombstones stay for a second here, and for a day by default. The control runs the stage
with this release's client.
"""

import os
import subprocess
import sys

import anabranch
from lib import Cluster, main, require

STAGE = """
import sys, anabranch
client = anabranch.connect(sys.argv[1])
stage = client.stage("copy", source="in")
for batch in stage:
    for event in batch:
        batch.write("table", key=event.key, data=event.data)
        if event.key == b"k19":
            stage.stop()
"""
KEYS = [f"k{it}" for it in range(20)]


def test(control):
    cluster = Cluster()
    client = anabranch.connect(cluster.addresses)
    client.create_stream("in", segments=1)
    cluster.topic("table", 2, {"cleanup.policy": "compact", "delete.retention.ms": "1000"})
    with client.writer("in") as writer:
        for key in KEYS:
            writer.write(key, "value")
    python = sys.executable if control else os.environ["PREVIOUS_PYTHON"]
    subprocess.run([python, "-c", STAGE, cluster.addresses], check=True, timeout=60)
    with client.writer("table") as writer:
        for key in KEYS:
            writer.write(key, anabranch.TOMBSTONE)

    def alive():
        return [key for key in KEYS if client.latest("table", key)]

    if early := alive():
        return f"{len(early)} keys have a value right after their deletion"
    # Each partition's last record stays.
    require(lambda: sum(it.is_tombstone for it in client.reader("table", until="tail")) <= 2, 120, "two passes")
    return f"{len(alive())} of 20 deleted keys have their values again" if alive() else None


main(test)
