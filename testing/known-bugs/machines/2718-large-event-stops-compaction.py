"""A compacted stream that has taken an event of the largest size never finishes a pass, and keeps deleted values. (C12, W21)

The log servers have --budget 24MB, so the limit on an event is below 8 MiB. One key gets the largest event that is taken.
Another is written and then deleted. A pass adds about ten bytes to each event, and its write is refused for ever.

With --lowered the event has 4 MB, and is written under --budget 128MB, which is then lowered.
With --control the event is a fifth smaller than the limit.
"""

import http.client
import random
import re
import sys
import time

from lib import CONTROL, Site, ip, main, must, say, within

SERVERS = ["m1", "m2", "m3"]


def put(size):
    connection = http.client.HTTPConnection(ip("m1"), 7480, timeout=30)
    connection.request("POST", "/v1/streams/table/events?key=large", random.randbytes(size // 2 + 1).hex()[:size])
    reply = connection.getresponse()
    return reply.status, reply.read().decode()


def test():
    site, is_lowered = Site(3), "--lowered" in sys.argv
    site.flags["log-server"] = ["--budget", "128MB" if is_lowered else "24MB", "--journal-file-size", "1MiB"]
    site.etcd("m1")
    site.start(SERVERS, ["m1"], ["m1"])
    must(site.cli("stream", "create", "table", "--segments", "1"))
    must(site.write("table", ["card,secret"]))
    must(site.cli("write", "table", "--tombstones", stdin="card\n"))
    if is_lowered:
        status, _ = put(4_000_000)
        for it in site.nodes("log-server"):
            site.kill(it)
            site.spawn(it, ["16MB" if word == "128MB" else word for word in site.argv[it]])
            site.whole()
    else:
        for _ in range(5):
            _, refusal = put(8_000_000)
            say(refusal.strip())
            size, limit = sorted(map(int, re.findall(r"\d{7}", refusal)), reverse=True)[:2]
            status, _ = put(int((limit - (size - 8_000_000)) * (0.8 if CONTROL else 1)))
            if status == 200:
                break
    if status != 200:
        raise RuntimeError(f"the event was answered with {status}")
    must(site.cli("stream", "configure", "table", "--compact"))
    if not within(60, lambda: time.sleep(2) or "card,secret" not in must(site.read("table")).out):
        say(*[it[:300] for it in site.cli("status").out.splitlines() if "PROBLEM" in it])
        say(*[it[:300] for it in site.log("host@m1").splitlines() if "compact" in it][-1:])
        return "after 60 s no pass has ended, and the deleted value is still read"


main(test)
