# Bug 2712: the same batches freeze the listener

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2712-a-search-by-time-freezes-the-listener.py) is expected to fail.

Writing such batches, or searching them by time, freezes the Kafka listener for as long. It has the cause of [bug 2711](2711-unpacking-freezes-a-host.md).
