# Past runs on many machines

These are kept as they were recorded. [scale.md](../docs/reference/scale.md) has the current figures.

Anabranch is designed for [workloads/fenwick.toml](../workloads/fenwick.toml): 80 hosts, 40,000 terminals, 3,000 workers and 1.2 GB/s.
**It carries that load, but acknowledgements miss their limit.** This is [fenwick-wide.toml](../workloads/fenwick-wide.toml) with TLS and etcd, through two crashes and a pause ([report](reports/scale/fenwick-wide.json)):

| | verified | ack p50, p99 | commit p99 | end to end p99 | longest stall | score |
| --- | --- | --- | --- | --- | --- | --- |
| measured | all 37.2 million | 16 ms, **84 ms** | 191 ms | 31.9 s | 2.2 s | 5,844 |
| limit | all | 50 ms at p99 | 500 ms | 32 s | 3 s | |

That is one run, on 80 virtual machines of three cores and 80 of two for the clients, whose network uses most of their CPU. The slowest client machines, and a few starved hosts, set the p99.
Each host's objects stayed in the file store on its own machine. With S3 it would send another 15 MB/s, which has not been tried at this size. [The journal](eighty-secure-hosts.md) has every run.

The runs below were on 104 larger machines, without TLS, and are older than the [present commit protocol](../docs/internals/transactions.md#a-commit-waits-for-no-host). None met all three limits at once.

The machines were virtual, with four AMD EPYC cores and other tenants. Each one's packets went through a tunnel with one thread, and at any time a few of them lost
more than a core to their hypervisor. Those that had been steadiest were given the clients and the controllers. Every run is with etcd and without TLS, and is a single one.
The workloads and reports are in [reports/scale](reports/scale). Packets, cores and round trips are from samples that each machine took meanwhile, which are not kept there. Figures in bold miss their limits: 50 ms, 500 ms and 3 s.

## Fenwick's evening

These are all its runs as written, in order. "Near" is work in progress that landed as that commit.

| report | commit | score | ack p50, p99 ms | commit p99 ms | stall s | bytes logged for each byte | what was new |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fenwick-0` | d485da2 | 3,593 | 36, **895** | **21,763** | **55** | 11.6 | it did not drain |
| `fenwick-1` | near 344aafe | 4,931 | 24, **8,110** | **16,345** | **55** | 10.8 | [datagrams](datagrams.md) |
| `fenwick-2` | near 4a98787 | 5,746 | 20, **95** | **1,164** | **5.3** | 12.2 | no collapse, and [cheaper commits](wide-commits.md) |
| `fenwick-3` | near 9ee7290 | 7,252 | 14, 46 | **507** | 2.95 | 5.5 | workers' events bypass the log |
| `fenwick-4` | near 2dbb21f | 7,435 | 13, 47 | 370 | **4.6** | 5.5 | quicker takeovers |
| `fenwick-5` | 035d6ab | 7,103 | 14, **118** | 414 | **4.7** | 5.8 | quicker recovery after one |
| `fenwick-6` | f05aa80 | 7,362 | 14, **71** | **996** | 2.4 | 5.7 | |
| `fenwick-7` | f05aa80 | 7,225 | 15, **63** | **798** | 2.4 | 5.5 | other machines for the clients |

From `fenwick-1` on, all 37,207,281 events were verified. Commits were 300 segments wide, about 8,000 of them crossed a scale, and only the three stricken hosts were taken for dead.
At 18,000 commits a minute the controller used at most 0.29 cores, and the busiest etcd member 0.23. From `fenwick-3` on, the average host used 0.24 at the peak.

**What binds is the slowest machine's network.**

- **Acknowledgements follow the client machines.** Each moves 38,000 packets a second, of which 25,000 are the least possible: one for each event, and one for its answer. That takes 0.6 of the tunnel's thread, and a bare
  round trip then has a p99 of 25 to 54 ms, with no store in it. One client machine in 24 is 4% of the events, so one that is starved sets the p99. In `fenwick-5` and `fenwick-6` some lost 1.3 cores or more, and both of `fenwick-5`'s
  stalls over 3 s were on one of those. `fenwick-7` had none so bad, and yet slower round trips than `fenwick-3`. So it is not proved that nothing in the code got worse between them.
- **Every commit waits for the slowest host.** In the last two runs, commits took up to 2.4 s during the scale down to 16 segments, when a starved machine was among those that took 260 MB/s. A container that goes home
  holds commits up for 0.6 to 2.4 s. Either is enough to miss the p99. Nothing moves load off a host that is slow but answers.

Whether it passes on a real network is not known. [journal/eighty-machines.md](eighty-machines.md) has each step, and what to try next.

## From 5 hosts to 80

These are `peak-5` to `peak-80`, at f05aa80, and `peak-80-earlier`: 35 s of the peak, at 3,750 events a second for each host, without faults. Every event was verified.

| hosts | 5 | 10 | 20 | 80 | 80, near 9ee7290 |
| --- | --- | --- | --- | --- | --- |
| score | 7,775 | 6,948 | 6,909 | 6,354 | 6,362 |
| ack p50, p99 ms | 11, 23 | 11, 25 | 11, 39 | 14, **128** | 14, 40 |
| commit p99 ms | 65 | 77 | 165 | 379 | 234 |
| a bare round trip from a client machine, p99 ms | 7 | 12 | 18 | 60 | 24 |
| the most cores that a client machine lost | 0.2 | 0.3 | 0.5 | 1.7 | 0.5 |
| a host's cores | 0.19 | 0.20 | 0.21 | 0.23 | 0.24 |
| bytes logged for each byte | 4.9 | 5.1 | 5.3 | 5.8 | 6.0 |
| the busiest host's CPU over the mean | 1.16 | 1.26 | 1.43 | 1.43 | 1.35 |

**The score at 80 is 82% of that at 5,** where 80% was wanted. A starved machine counts more CPU for the same work, so the last row overstates how uneven the load is. In the evening's last five runs it was 1.31 to 1.57.

**Load factor 4 is out of these machines' reach,** and the highest load that passed is 1, without faults, in one run of two. At 2 (`peak-80-times-2`, near 2dbb21f) every event was verified, with a score of 8,098 and hosts at 0.33 cores.
But the client machines were at 65,000 packets a second and losing some, and the p99s were **26 s** and **8.4 s**. At 4, each would need 100,000 for its terminals alone, so that was not run.

**Adding hosts** takes load off the others. When five joined twenty (`joining-20`, at 0863830), the twenty went from an average of 0.22 cores to 0.19 within 20 s, each new one took 0.18, and every limit was met.

## Troubles, at the full load

Every event was verified in each.

| what | 80 hosts: `troubles-80`, near 485358c | 20 hosts: `troubles-20`, at 0863830 |
| --- | --- | --- |
| a host that only clients reach | its container left and came home. Commits took up to **3.8 s**, and acknowledgements **3.01 s** | **3.01 s** |
| all terminals dropped for a second | no takeover. Acknowledgements had a p99 of 1.1 s | 1.2 s |
| long-term storage at a fifth for 30 s | writers were throttled, and the fullest log had 1,476 MB of its 1,500. Then came a storm, in which an acknowledgement took up to 44 s. It outlasted the grace window, so the run had p99s of **7,661** and **1,525**, and a stall of **27 s** | 1,476 MB, and 8 s. All was as usual 5 s after the end |

One [cause of the storm](datagrams.md#three-collapses) was mended between those two runs, and that was not tried on 80 hosts. The stall of commits
has been [mended since both](eighty-machines.md#the-cures), and tried only in the simulator.

With one transaction shared by a stage's 1,000 workers (`shared-80`, at b8398bc), the commit p99 was 468 ms. Acknowledgements had a p99 of **168** and a stall of **5.2 s**, while a client machine was starved.

## The evening at release 0.2.0

These runs had TLS and etcd, and misses are bold. [fenwick-shapes.toml](../workloads/fenwick-shapes.toml) is harder: a stage's workers share one transaction, the leading controller crashes during a scale, and long-term storage runs at a fifth of its speed for 30 s.

| | `fenwick-wide`, two runs | limit | `fenwick-shapes`, one run |
| --- | --- | --- | --- |
| events verified | all 37.2 million | all | all 38.0 million |
| acknowledgement p50 | 13 ms | | 15 ms |
| acknowledgement p99 | 36 and 33 ms | 50 ms | **102 ms** |
| commit p99 | 114 and 121 ms | 500 ms | **978 ms** |
| end to end p99, with commits every 10 s | 29.7 and 29.6 s | 32 s | 30.6 s |
| longest stall | 1.2 and 0.8 s | 3 s | **3.9 s** |
| takeovers | 15 and 9, where the faults need 6 | | 5 |
| log bytes for each byte that terminals write | 4.7 | | 8.6 |
| the fullest log server's disk | 638 MB | 4,000 MB | 2,148 MB |
| peak memory of a host with its log server | 1,033 and 924 MB | 8,000 MB | 1,572 MB |
| events for each server CPU second | 7,131 and 7,180 | | 6,513 |

![The rates and the time to acknowledge in each second of the evening](reports/evening.svg)

The plot is of the first run, from `scripts/plot-timeline 50 < journal/reports/scale/evening.json > journal/reports/evening.svg`.

- **The machines decide the acknowledgement p99.** On these, a bare round trip had a p99 of 17 ms. On a set where it had 24 to 31 ms, two runs of a slightly earlier build gave **61 and 68 ms**, and met every other limit.
  The ripple in the plot is their network's own traffic, which comes every 2 s.
- **A failed host's load goes whole to one other host,** an idle one if there is one. These machines cannot carry twice their share, and one that was given that stalled its writers for **20 s**.
- **Slow storage sends the stages' output through the log,** which fills these machines too. On a noisier set, the stages ran at about half their rate until 25 s after it ended.

The machines were virtual and about 3 ms apart: 80 of three cores for the store, and 80 of two for the clients. Their network is a tunnel that runs on the same cores, and uses more CPU than the store does.
Each host's objects stayed in a file store on its own machine. With S3 it would send another 15 MB/s, which has not been tried at this size.

**At twice the load it misses every latency limit, but does not collapse.** One run of `fenwick-peak.toml` with `--load-factor 2` took about 450,000 events a second and verified them all, with an acknowledgement p99 of **19 s**.
The client machines were full, while the median storage machine had 1.9 of its three cores busy. At the usual load, a client machine's tunnel takes 0.8 of a core, and the clients 0.4. Four times the load has not been run.

The journal has [every secure run](eighty-secure-hosts.md), and [older ones]() without TLS. In those, a CPU second carried 82% as many events on 80 hosts as on 5.

## Estimates

These are arithmetic, from measurements that are older than today's code.

**At 1,000 hosts, the controller binds first,** given a network that does not. Every transaction writes to most segments, so its work grows almost with the square of the
cluster. On one machine, 90,000 shadows a second [cost it 0.18 cores](one-record-scales.md), which is 2 microseconds each. At 80 hosts the rest of its 0.3 cores is taken to go on messages.

| what | at 80 hosts | at 1,000 | binds at about |
| --- | --- | --- | --- |
| shadows a second, through the controller's one thread | 90,000 | 7 million: 14 cores | 120 hosts for half a core, and 180 for a whole one |
| etcd, where each log server notes its position every second | 0.2 cores | 2.5 cores | 200 hosts, for half a core |
| a commit's round of calls, at 2,000 calls a second | 40 ms | 0.5 s | under 1,000 hosts, for a limit of 500 ms |
| a host's sockets, one for each worker | 3,500 | 38,000 | 500 hosts, with 20,000 open files |
| members of a reader group | 1,000 | 12,500 | 800 hosts, by the limit of 10,000 |

Stages that keep their keys (`rekey = false`) write to a few segments each, and so escape the
first row and the fourth. Otherwise, run several clusters.

**At a week of retention, listing long-term storage binds first,** after its size: 730 TB, if the peak never ended. Hosts' memory and takeovers
do not grow with history. But each container would have 600,000 objects, and lists them all every ten minutes and after a takeover, to find
what earlier owners have left. It goes through the names in one step, during which it serves nothing: a tenth of a second or more. The file store
also reads its whole folder for each listing.
