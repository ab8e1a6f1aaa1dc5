"""Snapshots that are mounted at another path pass for a restart, though no machine has rebooted.

The promises say that snapshots can pass for a power cut only if "their machines have rebooted". But the note in
/dev/shm is found by the folder's path, and a volume that is made from a snapshot is often mounted beside the old one.

With --control the same snapshots are put back at the old path, and the servers wait and say why.
"""

from lib import CONTROL, Site, main, must, put_back, say, within, write_before_the_next_mark


def test():
    site = Site(5)
    site.etcd("m5")
    site.start(["m1", "m2", "m3"], ["m4"], ["m4"])
    must(site.cli("stream", "create", "s", "--segments", "1"))
    acknowledged = write_before_the_next_mark(site)
    site.kill(*site.nodes())
    for name in site.nodes():
        folder = site.disk(name)
        if CONTROL and name.startswith("log-server"):
            put_back(folder)
        site.spawn(name, [f"{it}.snapshot" if it == folder and not CONTROL else it for it in site.argv[name]])
    within(10, lambda: "refused" not in site.get("host@m4"))
    read = site.read("s", timeout=12)
    say("m1 says:", site.get("log-server@m1")[:200])
    if read.code == 0 and (missing := set(acknowledged) - set(read.out.split())):
        return f"a read succeeds without {len(missing)} acknowledged events"


main(test)
