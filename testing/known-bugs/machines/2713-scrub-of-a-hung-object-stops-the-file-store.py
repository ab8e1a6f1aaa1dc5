"""A scrub of one object whose read hangs stops all reads from its file store, for every container. No reader touches it. (P2, O15)

One object of an old stream hangs when it is read, as a file on a bad sector may. fanotify does that here. The scrub's
tries time out in the host, but each keeps one of the file store's three turns to read. A sound stream is then read.
Bug 1421 allows for four such objects, with readers.

It takes six minutes. --scrub-interval only brings the first pass forward from ten minutes, and --defaults leaves it out.
With --control the object hangs all the same, and the host has --scrub-rate 0.
"""

import ctypes
import glob
import os
import select
import sys
import time

from lib import CONTROL, Site, events, ip, main, must, say, until

FIRST_PASS_S = 600 if "--defaults" in sys.argv else 10


def hang(path):
    """Every read of this file waits for a permission that never comes. Gives a descriptor from which each can be read."""
    libc, FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_ACCESS_PERM = ctypes.CDLL(None, use_errno=True), 4, 1, 0x20000
    reads = libc.fanotify_init(FAN_CLASS_CONTENT | 1, os.O_RDONLY)
    if reads < 0 or libc.fanotify_mark(reads, FAN_MARK_ADD, ctypes.c_uint64(FAN_ACCESS_PERM), -100, path.encode()):
        raise OSError(ctypes.get_errno(), "fanotify")
    return reads


def test():
    site = Site(3)
    store = site.disk("store@m3")
    site.storage = f"file-store://{ip('m3')}:7404"
    site.spawn(
        "store@m3", ["anabranch", "file-store", "--insecure", "--data-dir", store, "--listen", f"{ip('m3')}:7404"]
    )
    site.flags["host"] += [
        "--tier-after",
        "1s",
        *["--scrub-rate", "0"] * CONTROL,
        *["--scrub-interval", "10s"] * (FIRST_PASS_S == 10),
    ]
    site.etcd("m1")
    site.start(["m1", "m2", "m3"], ["m1", "m2"], ["m1"])
    objects = lambda: glob.glob(f"{store}/*stream-*")
    old, _ = site.stream_on("m1")
    must(site.write(old, events("old")))
    [hung] = until(objects, 20, "an object")
    sound, _ = site.stream_on("m2", "orders")
    must(site.write(sound, events("sound")))
    until(lambda: len(objects()) == 2, 20, "another object")
    time.sleep(2)

    reads, ends = hang(hung), time.time() + FIRST_PASS_S + 320
    say("one object hangs")
    for count in 1, 2, 3:
        if select.select([reads], [], [], max(0, ends - time.time()))[0]:
            os.read(reads, 24)
            say(count, "of the file store's reads wait for it")

    site.kill("host@m2")  # It then has none of the sound stream in memory.
    site.spawn("host@m2")
    time.sleep(3)
    result = site.read(sound, timeout=25)
    status = site.cli("status", timeout=10)
    say(
        f"status ends with {status.code}, and says:",
        [it[:250] for it in status.out.splitlines() if "object" in it or "PROBLEM" in it],
    )
    if result.out.split() != events("sound"):
        return f"a sound stream, in another host's container, cannot be read. The read ends with {result.code}"


main(test)
