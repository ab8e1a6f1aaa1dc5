"""A read from a time gives one half of a committed transaction, and never the other. (The brief: "all of a committed transaction's events or none")

One transaction writes a debit, and two seconds later its credit. The read starts at a time between them, and ends at a cut.

With --control the read starts before both.
"""

import time

import anabranch
from lib import ADDRESS, CONTROL, cluster, run


def main():
    with cluster():
        client = anabranch.connect(ADDRESS)
        client.create_stream("ledger")
        before = time.time()
        with client.transaction() as txn:
            txn.write("ledger", key="account-1", data="-100")
            time.sleep(1)
            between = time.time()
            time.sleep(1)
            txn.write("ledger", key="account-1", data="+100")
        got = [
            event.data
            for event in client.reader("ledger", start=before if CONTROL else between, until=client.cut("ledger"))
        ]
        return len(got) == 1, f"the read gave {got}"


run(main)
