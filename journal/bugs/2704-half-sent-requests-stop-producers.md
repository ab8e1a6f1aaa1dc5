# Bug 2704: half-sent requests stop every producer

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2704-six-bytes-stop-every-producer.py) is expected to fail.

Four connections that each send only the start of a large request stop a listener's other producers. It has the cause of [bug 2702](2702-slow-consumers-stall-the-others.md).
