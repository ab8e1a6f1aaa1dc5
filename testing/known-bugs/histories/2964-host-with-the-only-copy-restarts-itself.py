"""A running host that has the only copy of acknowledged events restarts itself, and they go in silence.

All log servers go back to recent snapshots and reboot. The guide says that a host which has kept running then saves the
events from its memory, "and then nothing is lost". But if etcd has restarted too, as it does when it shares machines
with the log servers, the fork guard restarts the host first. Nobody touches the host, and etcd keeps its data.

With --control etcd keeps running.
"""

import time

from lib import CONTROL, Site, main, must, put_back, say, until, write_before_the_next_mark

SERVERS = ["m1", "m2", "m3"]


def test():
    site = Site(5)
    site.etcd("m5")
    site.start(SERVERS, ["m4"], ["m4"])
    must(site.cli("stream", "create", "s", "--segments", "1"))
    acknowledged = write_before_the_next_mark(site)
    rebooted = SERVERS if CONTROL else [*SERVERS, "m5"]
    site.power_off(*rebooted)
    for it in site.nodes("log-server"):
        put_back(site.disk(it))
    site.power_on(*rebooted)
    until(lambda: all(site.get(it) == "ready" for it in site.nodes("log-server")), 30, "the log servers")
    time.sleep(5)
    say(*[it[:200] for it in site.log("host@m4").splitlines() if "must restart" in it or "has entries" in it])
    if not site.alive("host@m4"):
        return say("the host has stopped:", site.log("host@m4").splitlines()[-1][:200])
    read = site.read("s", timeout=15)
    if read.code == 0 and (missing := set(acknowledged) - set(read.out.split())):
        return f"a read succeeds without {len(missing)} acknowledged events"


main(test)
