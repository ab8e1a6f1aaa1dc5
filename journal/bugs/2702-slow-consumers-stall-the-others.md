# Bug 2702: slow Kafka consumers stall those of other topics

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/sizes/2702-slow-consumers-stall-the-others.py) is expected to fail.

**How it shows.** About five slow Kafka consumers with a backlog can stall the other consumers of their host for 10 s or more at a time. Lower their `fetch.max.bytes`.

**Cause,** by reading. An unread reply keeps its room for up to 30 s, and the listener's pools serve the first to come, with no share for a client.

**A fix to try.** Let no fetch wait for room, give each client a share, and close the connections that have been stalled longest.
