# A lost zone at the peak: the late writes were the disk's

## The problem

`zone-at-peak.toml` [failed every limit of latency](stand-ins.md#on-real-processes). The failover took 0.5 to 0.9 s, but writes were then late for many seconds, with the zone out and after its return, though no thread was full.
The suspects were repair, replay, a window that waited for a frozen log server, uploads and the generator.

## The trace

Every process noted its syncs, uploads, logged bytes and events ten times a second, beside the kernel's figures for the disk. All runs had TLS and etcd, on 32 otherwise idle cores with one virtual disk.
The workload writes 17 bytes for each byte of events, or 1,050 MB/s: four streams, each three times to the logs and once to an object.

| seconds of one run | fault | disk, MB/s | longest sync, ms | p99 of writes, ms |
| --- | --- | --- | --- | --- |
| 8 to 14 | none | 960 to 1,100 | 6 to 17 | 19 to 27 |
| 16 to 22 | a zone has been dead since 15 | 710 to 900 | 5 to 8 | 13 to 21 |
| 23 to 45 | it returns at 30 | 410 to 650 | 39 to 175 | 61 to 1,212 |
| 49 to 58 | a zone has been frozen since 48 | 700 to 1,100 | 5 to 10 | 19 to 24 |
| 59 to 79 | it thaws at 66 | 460 to 760 | 42 to 104 | 72 to 971 |

Writes were late only while syncs were slow. Those spells began abruptly, with no relation to the faults: in two other runs one began before the first fault, or between the two. The disk then took fewer bytes and fewer requests, and spent three to five times as long in flushes.
Repair copied about 120 MB in the first run, and none when the spells began.

**The disk does this without Anabranch.** Six threads of a script overwrote and synced journals, and two wrote new files. A build ran beside the last two rows.

| offered, MB/s | blocks | taken, MB/s | longest sync in each 2 s |
| --- | --- | --- | --- |
| 1,050 | the same 4 MB again and again | 1,045 for 60 s | 3 to 12 ms |
| 1,050 | each one different | 1,045 for a few seconds, then 360 to 780 for 34 s | 15 to 19 ms, then 80 to 360 ms |
| 440 | each one different | 440, and 320 to 360 in the last 8 s | 11 to 170 ms |

The first row was on another such machine, so either the machine or the repeated blocks explain it. The least that the workload could write is 420 MB/s, if no stage's output took the log. So no design keeps a p99 of 25 ms on this disk.

## The runs

These are all the runs at 82142a3e with the fix of bug 2120, on new seeds, with a plain `make build`. Memory had been touched beforehand. Every event was verified.

| workload | files | ack p99, p99.9, ms | commit p99, ms | longest write after each fault, s | after each return, s | |
| --- | --- | --- | --- | --- | --- | --- |
| `zone-at-peak` | in memory | 15.6, 45 | 28 | 0.80, 0.68 | 0.09, 0.05 | passed |
| the same | in memory | 15.6, 63 | 27 | 0.35, 0.68 | 0.12, 0.04 | passed |
| the same | in memory | 16.8, 64 | 34 | 0.70, 0.81 | 0.11, 0.04 | passed |
| `zone-loss` | on the disk | **66**, 217 | **110** | 0.31, 0.90 | 0.31, 0.08 | failed. From 39 to 75 s the disk spent two to four times as long in flushes |
| `fast-failover` | on the disk | 13.8, 30 | 19 | 0.46, 0.09, 0.52 | 0.06, 0.11, 0.05 | passed |

On the disk, all four traced runs of `zone-at-peak` failed, with p99s of 0.3 to 1.8 s. Files in memory make syncs free, so the passes show the failover and the hosts' capacity, and not a sound disk. That needs a disk for each log server.
Nothing in the failover was changed to get these passes. The workload was not run on fewer cores, or with a zone that is cut off.

## Tried: one-second transactions that bypass the log

A worker sent its output 250 ms before its tick, and hosts looked at what they held every 10 ms. These are single runs, in seconds when the disk was well, unless it says otherwise.

| | as it is | with the trial |
| --- | --- | --- |
| stages' output that takes the log, MB/s | 185 | 60 |
| disk, MB/s | 1,050 | 630 |
| p99 of writes, ms | 18 to 27 | 16 to 17 |
| objects a second | 20 | 225 |
| p99 of writes over the whole run, spells included, ms | 844, 1,825 | 297 |

The spells came all the same. Eleven times the objects is too dear for that, and S3 is too slow to gain anything. It is kept as [`short-last-call.patch`](unfinished/README.md), with the trace.

## What the store adds to a slow disk

A container that was behind held its writers to the narrowest window, 256 KB for each round trip. At 100 ms that is half of their 5 MB/s, so syncs of 100 ms became writes of 2 s. That has since been changed, and the gain is not measured.
It also gathers small appends for 400 ms, so every commit then takes at least that long.

## Wrong guesses

- **That the disk has a fixed allowance of about 12 GB.** The first trace suggested it. Later spells came after 8 to 20 GB.
- **That the disk was sound,** after the first probe. That cost a further round of runs. A probe should write different bytes each time.
- **That the spells followed the zone's return.** In the first trace two ended with a return, and two began 13 s after one. That was chance.

## Not built: a third copy while a zone is out

With a zone out, a ledger has two members and needs both, so one slow log server stalls its logs until they roll. A third in a surviving zone would put a quorum in that zone, which the next failure could take.
Requiring one copy in each zone would still wait for the lone one. `--copies 5` gives two in each, and needs three of those four.
