"""A follower gets half of a committed transaction, and a stage commits what it has made of that half. (The brief's "all or none"; T2)

Each transaction moves money among 16 accounts, and sums to 0. A stage copies the stream, with `mode="stage"`, so that each of its commits is
one transaction. The copy is then read up to cuts, which T5 says split no transaction. No fault is needed.

With --one-key each transfer lies in one segment, and is split all the same. With --control the stage's source is checked in place of its output.
"""

import sys
import time

import anabranch
from lib import ADDRESS, CONTROL, cluster, group, require, run

STAGE = """
for batch in client.stage("copy", source="ledger", mode="stage", commit_every=0.1):
    for event in batch:
        batch.write("booked", key=event.key, data=event.data)
"""


def main():
    with cluster() as it:
        client = anabranch.connect(ADDRESS)
        client.create_stream("ledger", segments=16), client.create_stream("booked")
        it.python(STAGE)
        require(lambda: group(client, "copy"), "the stage")
        checked = "ledger" if CONTROL else "booked"
        position, total, cuts, wrong, end = "head", 0, 0, [], time.monotonic() + 20
        while time.monotonic() < end:
            with client.transaction() as txn:
                for account in range(16):
                    txn.write(
                        "ledger",
                        key="all" if "--one-key" in sys.argv else f"account-{account}",
                        data="-1500" if account == 0 else "100",
                    )
            cut = client.cut(checked)
            total += sum(int(event.data) for event in client.reader(checked, start=position, until=cut))
            position, cuts = cut, cuts + 1
            wrong += [total] if total else []
        assert next(client.reader("booked", until="tail"), None), "the stage wrote nothing"
        return wrong, f"`{checked}` was out of balance at {len(wrong)} of {cuts} cuts, as by {wrong[:3]}"


run(main)
