# One sync a beat

## The problem

In the pipeline, three log servers took 27% of a core, and about 17 points of that did not depend on the load. Three hosts each write one entry
every 10 ms, on a common beat, and the entries were meant to share a sync. Counting showed about two syncs a beat, each with five or six thread switches.

All figures here are from short runs on a shared virtual machine that was busy with builds. Counts are steady from run to run. CPU varies by a fifth, and latency by far more.

## What was kept

- **An exact timer for the beat.** Tokio's timers ring up to 2 ms late, by an amount that differs between processes. Holding a sync back had been tried
  without this, and gained nothing clear. With a `timerfd`, a beat's three entries arrive 1.0 ms apart at the median, and 2.2 ms at the 90th percentile.
  What is left is probably the hosts' own work: each reads its writers' sockets first, and the first entry arrives 1.9 ms after the beat.
- **A sync waits about 1 ms for the logs that came along last time.** A log whose clock disagrees by more than 2 ms is not waited for. The first version
  also waited for the controller, if it had happened to write nearby. Now only entries with events count.
- **Log servers do not nap.** With three large requests a beat, a nap is one more wake-up, and it delays the news that a sync has ended.

Terminals only, at 20,000 events a second, with the exact timer. Two runs of each, for three servers together:

| | syncs a second | switches a second | % of a core |
| --- | --- | --- | --- |
| no waiting | 570, 600 | 4,600, 5,000 | 24.7, 27.6 |
| waiting | 405, 400 | 3,400, 3,300 | 21.8, 20.1 |
| **waiting, and no naps** | 385, 375 | 3,000, 2,900 | 19.9, 16.6 |

Syncs are taken as half of the disk threads' write calls, and about 300 would be one a beat. The aim was 12 points in the pipeline, and it was missed: the quietest run took 22.
Nothing large is left in a profile of the terminals' load: of 20 points, receiving takes 3.5, the write and sync 3.8, handing them to a thread and back 2.1, waking from `epoll` 2.0,
replies 1.4, and the copy into the batch 1.3. When the machine is so busy that hosts miss their beats, little of the gain remains.

## What did not pay: no thread for the disk

A small C program wrote and synced 576 KB every few milliseconds, with direct I/O on ext4 without a journal. Four runs of 150 writes each, and two on the serving thread:

| | µs of the process's CPU a write | its switches |
| --- | --- | --- |
| a thread, `pwrite` and `fdatasync` | 183 to 221 | 6 |
| a thread, `RWF_DSYNC` | 182 to 229 | 6 |
| on the serving thread, blocking | 161 to 185 | 4 |
| io_uring, `RWF_DSYNC` | 103 to 115 | 2 |
| native AIO, `RWF_DSYNC` | 102 to 112 | 2 |

That looks like half. But a trace of the block layer showed the same three requests each time (data, inode, flush), with a kernel worker now making the last two. A profile of the whole
machine found 41 µs a write there, not counting the worker's own switches. So at most 50 µs are saved, or under 2 points, and the rest only leaves the process's account.
There were also two risks, which were not tested. Submitting updates the file's times on the serving thread, which a stalled disk might block. And a killed process's ring is torn down
in the background, so the folder's lock might be released before its last write had landed.

Unwritten extents were a wrong guess, at least on this file system: the first pass over a new file cost 193 and 221 µs a write, and the second 186 and 221, since the inode is written at every sync anyway.

## etcd, and idling

Three members on a RAM disk, one run each, side by side:

| `GOMAXPROCS` | idle, % of a core | at 80 writes a second, ms of CPU a write | a write, median and 99th percentile |
| --- | --- | --- | --- |
| 11 | 3.2 | 3.1 | 1.6 and 8.5 ms |
| 2 | 3.6 | 2.5 | 1.3 and 6.7 ms |
| **1** | 2.4 | 1.9 | 1.3 and 6.8 ms |

Under the pipeline it went from 7.9% of a core (one run) to 5.9 and 7.0 (two). We then ask it 29 things a second, of which 7 are writes, and open 5 watches. Those seem to come from
the controller's log being truncated about once a second, which makes everyone who follows the leader read its record again. That was left as it is.
With no load, all of our own processes take 3.2% of a core together, and etcd 4.6.

Every object also truncated its log, which was most of etcd's 25 to 30 writes a second in the pipeline. A log with room to spare now truncates once a second.
Three members, idle and at 6 writes a second, in ms of CPU a second and one run each: 38 and 72 by default, 29 and 58 with `--backend-batch-interval=1s`, and 26 and 52 with
heartbeats of 200 ms as well. The last was left, since it makes elections coarser.
