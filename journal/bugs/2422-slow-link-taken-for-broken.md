# Bug 2422: a slow link is taken for a broken one

An independent test found it in release 0.3.0, on real processes. No event was lost.

A write of 4 MB at 1 Mbit/s gave up after a minute, and a stage on that link committed one event in 90 s. A connection with a late ping was replaced though bytes flowed, and a worker's calls waited behind its read-ahead until it was expelled.

[The journal](../odd-networks.md#a-link-on-which-bytes-flow) has the fix and its figures. The tests are in `client/tests/cluster/slow_links.rs`.
