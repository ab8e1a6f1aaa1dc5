# Bug 2710: one Kafka client takes every open transaction

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2710-one-kafka-client-takes-every-transaction.py) is expected to fail.

**How it shows.** A Kafka client that opens 100,000 transactions leaves none for anyone, and `client free` does not end them.

**Cause,** by reading. The coordinator begins them as a node, so they have no owner and no quota.

**A fix to try.** Bill each to its client.
