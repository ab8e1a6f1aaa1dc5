"""The storage is lost, and an old copy takes its place by the guide. Events that the copy has are given up too.

With --one-object, only the one object that was put after a scale is lost.
"""

import os
import re
import shutil
import sys
import time

import lib

OBJECTS, EVENTS = 5, 20


def test():
    cluster = lib.Cluster("c", hosts=1, host_flags=["--tier-after", "1s", "--containers", "1"]).init()
    client = cluster.client()
    client.create_stream("s", segments=1)

    def write(part):
        with cluster.client().writer("s") as writer:
            for number in range(EVENTS):
                writer.write(f"key-{number}", f"{part} {number}")

    for part in range(OBJECTS):
        lib.tier(cluster, lambda part=part: write(f"before-{part}"))
    shutil.copytree(cluster.storage, lib.path("copy"))
    in_copy = lib.objects(cluster)
    if not lib.CONTROL:
        client.scale_stream("s", 2)
    lib.tier(cluster, lambda: write("after"))
    later = sorted(lib.objects(cluster) - in_copy)
    print(len(in_copy), "objects are in the copy, and these are not:", later)

    if "--one-object" in sys.argv:
        lib.lose(cluster, later[0])
    else:
        # "Other long-term storage": put any small object under the name in the error.
        cluster.stop("host-0")
        shutil.rmtree(cluster.storage)
        os.rename(lib.path("copy"), cluster.storage)
        cluster.start("host-0")
        cluster.nodes["host-0"].wait(30)
        with open(f"{cluster.folder}/host-0.log") as log:
            [*_, badge] = re.findall(r"cluster-\w+/badges/[\w-]+", log.read())
        # "Missing objects": the same for each object.
        for name in [f"{cluster.storage}/{badge}", *later]:
            with open(name, "wb") as file:
                file.write(b"gone")
        cluster.start("host-0")
        lib.wait_until("the host", lambda: cluster.run("cut", "s", check=False).returncode == 0)

    print(cluster.run("stream", "accept-loss", "s").stdout)
    read = sum(it.data.startswith(b"before") for it in cluster.client().reader("s", until="tail"))
    if read < OBJECTS * EVENTS:
        time.sleep(6)
        left = sum(os.path.exists(it) for it in in_copy)
        return f"{read} of the {OBJECTS * EVENTS} events from before the copy can be read, though {left} of their {len(in_copy)} objects are there and sound"


lib.main(test)
