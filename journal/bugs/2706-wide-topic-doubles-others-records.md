# Bug 2706: an idle consumer of a wide topic doubles others' records

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2706-a-wide-topic-evicts-others-partitions.py) is expected to fail.

One consumer of so many partitions also makes other producers, unless they are idempotent, store 2 to 3% of their records twice. It has the cause of [bug 2705](2705-many-partitions-collapse-a-host.md).
