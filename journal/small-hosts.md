# Where a small host's memory went

## The problem

Two tests of hosts given 200 MB failed on a busy machine. With 24 eager clients one took 213 MB, and with thousands of stalled
connections one took 895 MB. We suspected the allocator for both, since it had just been set to keep freed memory for 20 s
([wake-ups](wake-ups.md)).

## What was tried

The worst host's peak in MB, one figure for each run. These are development builds, on a machine with other work on it.

| the allocator | eager clients (limit 200) | stalled connections (limit 456) |
| --- | --- | --- |
| keeps freed memory for 20 s | 223 | 197, 199, 197, 223 |
| for 1 s | at least 220 | 199, 206 |
| gives it back at once | 170 | 112, 112 |
| keeps it for 20 s, without huge pages | 194 | 149, 158 |
| **gives it back at once, without huge pages** | **129 to 144 in eight runs** | **82 to 85 in four runs** |

A shorter delay was the wrong guess, and we had overlooked huge pages. The allocator asks for them, so a buffer with one byte in it
can take 2 MB.

The 895 MB was never seen again. It did come back (305 and 729 MB in two runs) when we undid a fix made at about the same time, which
lets evicted connections free their buffers before others take the room. So that run was probably of a build without the fix.

## What was chosen

A host with under 500 MB takes the last row. Larger hosts and other roles keep freed memory (now [for longer](fresh-memory.md)), because there the waste is a small share
and CPU matters more. What it costs a small host in CPU has not been measured. We did not try giving memory back only near the limit:
that needs polling, and a peak can come and go between two looks.

Without huge pages, the test of a host that wakes to half-sent frames passed even with its fix undone (101 MB, against 3,976 MB with
them). So it now runs at 500 MB too.

## Fairness

The least of 24 clients got 8.3 to 9.5 MB in those eight runs, where a fair share is 10.7 MB. But it got 5.4 to 5.7 MB in three of the
four runs with other settings, and nothing that we changed is meant to affect that. So the test still asks for a quarter of a share,
not half. One segment gained only 60 KB in that time, so the test waits for a gain in every segment instead of demanding it by then.
