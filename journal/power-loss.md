# Power loss, with unsynced writes really dropped

## The problem

Killing a process loses nothing that has reached the operating system, so the fault tests with real processes could not notice a
missing sync. The simulator drops unsynced writes, but from its own disk: etcd, redb, the file store's files and `object_store`'s
directories had never had their power cut.

## Options

| | for | against |
| --- | --- | --- |
| separate machines, whose power is cut | the real thing | none could be had at first |
| a file system for each "machine", shut down without flushing | the real kernel and ext4; anyone with root can run it | one kernel, one clock and loopback; peers get a reset and not silence |

The second is `scripts/power-loss`. It kills a machine's processes, and then gives its ext4 `EXT4_IOC_SHUTDOWN` without a flush of
data or journal. A file that is written just before, and never synced, must be gone at the next boot.

## Results

Under `anabranch-audit load`, shortly before commit e8a6368 and with a trial change to how hosts relay, on a machine that was badly
overloaded. Each run ends with a cut of all machines, from which one never comes back, so progress and the final read rest on the others.

| cluster | one machine | two | all | all, and one stays away | writes acknowledged | commits | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 machines, etcd, the file store | 4 | | 4 | 1 | 136,589 | 936 | every promise kept |
| 5 machines, `--copies 5`, etcd, the file store | 3 | 3 | 3 | 1 | 133,310 | 1,081 | every promise kept |
| 3 machines, the embedded registry, a directory | 4 | | 4 | 1 | 118,705 | 1,114 | every promise kept |

**The check can fail.** With `fsync` and `fdatasync` replaced by functions that do nothing (`LD_PRELOAD`), three cuts were enough.
A takeover said that a log server had "restarted with an old or empty disk", the store stopped serving, and the audit reported broken progress.

## On separate machines

Later, at 6e5bda1, five virtual machines had their power cut six times in 150 s, under `anabranch-audit load` from a sixth: one machine
twice, two together once, and all five three times. A file that each machine wrote without syncing was empty after every cut. Three clusters shared the machines.

| cluster | writes acknowledged | commits | scales | verdict |
| --- | --- | --- | --- | --- |
| 3 machines, etcd, the file store | 190,703 | 2,709 | 339 | every promise kept |
| 5 machines, `--copies 5`, etcd, the file store | 182,389 | 2,549 | 308 | every promise kept |
| 1 machine, the embedded registry, a directory | 185,312 | 2,481 | 304 | every promise kept |

It was repeated with c88565c's code, since transactions' events may now [bypass the log](bypassing-the-log.md). Three machines, with etcd and the file store, lost
power five times in 120 s: one machine twice, and all together three times. The hosts' metrics showed bypassed appends before each cut, and the unsynced file was empty after it.
203,465 writes were acknowledged, with 2,293 commits and 243 scales, and every promise was kept.

## What neither shows

- The journal writes with direct I/O, and such a write to a block that is already allocated survives this kind of cut, synced or not.
  So the journal's sync after each write is tested only by the simulator, and a disk's own cache by nothing.
- No block is ever torn.
- In the third row of the first table, the machine with the registry and the directory loses power only together with the others.
