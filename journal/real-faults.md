# Faults with real processes

The simulator tries far more orders of events, but it cannot see memory, real sockets or a real disk. These tests
(`crates/cli/tests/log_faults` and `host_faults`) and measurements (`make bench-log`, `make bench-takeover`) can.

## Tests that do not depend on speed

"A frozen server does not stall appends" invites a stopwatch. Instead the writer is given a patience of a day: if
appends go on at all, they did not wait for the server. The same trick keeps half of the 50,000 writers at their frozen
host, so that it wakes to real work. Both suites also passed when confined to one and two cores of a busy machine.

We broke the code on purpose to see the tests fail. They caught an acknowledgement at one copy, an unbounded buffer for
a slow copy, and a host that answers before its log has. **The main test, a frozen writer that wakes, passed with the
fence taken out**: on waking, the writer's survey of the servers told it of its successor before any append was
answered. It now never surveys in that test, and fails without the fence. Likewise the 50,000 writers' test passed
with a collector that deletes a successor's objects, because the old owner stopped before it could. So a test of its own
wakes it with the log servers and controllers frozen.

## What they found

No broken promise. What they found was memory and object sizes (`bugs.md`). Peak memory of hosts given 200 MB, with
storage capped at 20 MB/s, and then of the one host left with all three containers:

| load | before | after | one host, before | one host, after |
| --- | --- | --- | --- | --- |
| 30 eager clients | 475 MB | 170 MB | 720 MB | 253 MB |
| writers of one tiny event | 214 MB | 93 and 143 MB in two runs | 513 MB | 248 and 220 MB |
| 4 clients with 8 MiB events | 232 MB | 222 MB | 281 MB | 326 MB |

(These are from before [small hosts](small-hosts.md) gave up huge pages.)
So at this, the smallest setting, `--memory` is still not a hard limit. Each container's uploads and log window take
about 64 MB whatever it is, and each connection may hold one whole request.

A wrong guess: we first measured fairness by each client's longest unbroken run of acknowledged events, and took the
gaps for starvation. A client with 32 MB waiting and a share of 0.8 MB/s needs over a minute to give each of its writers
a turn, so that run grows in jumps. By bytes stored, 24 streams got between 8.8 and 12.3 MB each.

## Measurements

One run each, on 32 cores shared with several builds (load average 70 to 100), so every time is noisy.

| | |
| --- | --- |
| one log, each of three copies | 479 MB/s, against 378 MB/s for fio: 127%. fio syncs each 1 MiB, and a server up to 4 MiB |
| latency at a tenth of that | p50 0.9 ms, p99 91 ms |
| stall at a crash, with no backlog and with 2 GB | 0.07 s, 0.21 s. A killed process resets its connections, so nothing waits for a timeout |
| stall at a freeze, likewise | 1.25 s, 1.17 s |
| stall when a host, a log server and the leading controller freeze together | 1.9 to 2.4 s; the same with etcd's leader too |
| after 1 GB and 20 GB over two hosts: peak memory | 244 MB, 286 MB |
| likewise, memory after a takeover | 30 MB, 32 MB |
| likewise, stall at a crash | 62 ms, 150 ms. One sample each, and not within 20%; the command now takes five |
| average object under load | 16.4 MB |
| memory over 1 to 8 million short-lived writers, two hosts of 500 MB | 161 MB, rising to about 220 MB by the fourth million, then level |
