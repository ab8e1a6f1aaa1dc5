"""A merge that waits in one segment stops a stream's first writers in the container's other segments too.

A stream has been written only by transactions. One of them is committed after a split, so its piece must be copied, and
long-term storage is away just then. A writer then sends one event, whose key is in a segment that has nothing to do with the
split or the commit. It waits for as long as the storage is away, though the log has room.
With --control the commit is merged before the storage goes.
"""

import signal
import time

import anabranch
from lib import await_port, main, say


def keys_of_both_halves(client):
    """A key of the lower half, which a scale from 2 to 3 splits, and one of the upper."""
    client.create_stream("probe", segments=2)
    with client.writer("probe") as writer:
        for number in range(20):
            writer.write(f"card-{number}", "")
    return [next(client.reader("probe", share=(half, 2), until="tail")).key for half in range(2)]


def test(cluster, control):
    cluster.add_file_stores(1)
    cluster.start(
        hosts=1, controllers=1, host_flags=("--tier-after", "1s", "--containers", "1"), log_flags=("--budget", "256MB")
    )
    client = anabranch.connect(cluster.addresses)
    split_key, other_key = keys_of_both_halves(client)
    client.create_stream("payments", segments=2)
    txn = client.transaction(timeout=120)
    txn.write("payments", split_key, "1250")
    txn.hand_in()
    client.scale_stream("payments", 3)
    time.sleep(4)
    # The piece is in an object by now. A restart empties the host's cache.
    cluster.nodes["h0"].kill()
    cluster.nodes["h0"].start()
    await_port("127.0.0.10", 7400)
    cluster.run("node", "wait", "--wait", "30s")
    if control:
        client.commit(txn.id, participants=1)
        client.wait_until_readable(txn.id)
    cluster.nodes["f0"].signal(signal.SIGSTOP)
    client.commit(txn.id, participants=1)
    client.writer("probe").write(other_key, "the log has room").wait(10)
    say("the commit is answered, and another stream takes writes")
    ack = client.writer("payments").write(other_key, "99000")
    try:
        return ack.wait(20)
    except TimeoutError:
        cluster.nodes["f0"].signal(signal.SIGCONT)
        ack.wait(40)
        return "a write to a segment without any merge waited for 20 s, until another segment's merge could be made"


main(test)
