# The evening again, and on fewer hosts

## The questions

1. The evening fell behind on 20 hosts, and [their network was the suspect](where-the-time-goes.md#the-evening-on-20-hosts). Can those machines carry its bytes and packets with no store at all?
2. `fenwick-wide.toml` and `fenwick-shapes.toml` have not run on separate machines since hosts gained shards, stand-ins and keepers. Do they pass on 80 hosts, and on how few does the first?
3. Does `fenwick-double.toml` still collapse once the leader is cheaper, and its machine is spared after a zone's loss?

One machine cannot answer these, since its network is free and its cores are shared.

## Twenty machines, with no store

[A small program](unfinished/README.md) sent the least traffic that any store with three copies needs for the evening, between 20 machines of eight cores and 80 of two. At the peak that is 300,000 datagrams of 1.1 KB a second to the hosts, each answered at once, and TCP in writes of 20 KB: 900 MB/s to the hosts, 1,200 from them, and 600 between them.
It has no TLS, disk or repeats. Each step lasted 10 s, and there were two runs on one set of machines.

| share of the peak | datagrams lost | answered after 50 ms | the median client's p50 and p99, ms | TCP into the slowest host, of what was due |
| --- | --- | --- | --- | --- |
| a tenth | none | 0.07%, 0.03% | 1.5 and 8; 1.6 and 16 | all |
| half | 0.7%, 1.2% | 3.1%, 5.1% | 1.6 and 132; 1.8 and 167 | all |
| two thirds | 0.9%, 1.7% | 4.0%, 5.6% | 1.8 and 914; 2.0 and 212 | all |
| five sixths | 0.6%, 2.2% | 4.7%, 6.6% | 2.8 and 6,578; 3.3 and 3,521 | 87%, 84% |
| all | 1.9%, 2.4% | 4.6%, 8.5% | 4.9 and 6,124; 5.3 and 4,275 | 72%, 89% |

So **that set's network cannot carry the evening within 50 ms, even at half its peak.** The tunnel is not the whole cause, as we had guessed: the median machine moved all its bytes. One of the twenty could not, in both runs, and other tenants had about three of its cores.
A store that gave such a machine nothing could do better than this program, which cannot. But the store also sends a third more, and it fell behind at the step where the slowest machine does here.

## The evening on 80 hosts, beside the last release

Both ran once, one after the other, on the same machines: 80 of three cores and 80 of two. Builds were plain, with TLS and etcd. The machines' figures are medians over the peak.

| | 1e2d5d67 | release 0.3.0 | 0.3.0 on other machines, earlier |
| --- | --- | --- | --- |
| a bare round trip: median, p99 | 6, 136 ms | 12, 205 ms | |
| cores stolen from a host's machine: median, p90 | 0.30, 0.92 | 0.42, 1.41 | |
| cores idle on a client machine, of two | 0.24 | 0.20 | |
| writes waiting, at 50 s and at most | 12,000 and 597,000 | 105,000 and 1,476,000 | |
| events through all stages by 180 s, and by 235 s | 25.3 and 36.6 million | 16.3 and 26.4 million | |
| verified | all 37.2 million | stopped, and not judged | all |
| a write: median, p99 | 98 ms, **43 s** | | 14 ms, **86 ms** |
| the longest stall | **100 s** | | 1.6 s |
| takeovers, of which the faults explain 12 | 66 | | 6 |
| log bytes for each byte | 8.7 | | |

**Both fall behind on this set,** and the release sooner and further, though more of its cores were stolen. It had carried the same load on another set. So only two builds on one set can be compared.
The clients' machines were full: the generator was late with 63% of events. Fifteen hosts shed their segments for being slow, which left the others more. The logs took nearly twice their usual 4.7 bytes for each byte, probably since late stage output cannot wait for an object.

## The same, with room on the clients' machines

All 160 machines then had four cores, and the runs were in this order on one set. The last is a55e8217 with `--containers 1 --threads 1` on every host, as in 0.3.0.

| | a55e8217 | release 0.3.0 | a55e8217, one container and thread |
| --- | --- | --- | --- |
| a bare round trip: median, p99 | 6, 158 ms | 5, 116 ms | |
| cores stolen from a host's machine: median, p90 | 0.54, 1.49 | 0.54, 1.53 | |
| writes waiting, at 130 s and at most | 424,000 and 468,000 | 26,000 and 123,000 | 640,000, and rising |
| events through all stages by 130 s | 16.0 million | 21.6 million | 17.5 million |
| verified | all, in 254 s | all, in 228 s | stopped, and not judged |
| a write: median, p99 | 19 ms, **16 s** | 18 ms, **4.6 s** | |
| a commit's p99 | **22 s** | **0.9 s** | |
| the longest stall of a write, and of a commit | **111 s**, 72 s | **51 s**, 9 s | |
| takeovers | 50, of two containers a host | 23 | |
| log bytes for each byte | 8.5 | 6.9 | |
| storage requests for each GB | 16,700 | 4,100 | |
| score | 4,044 | 5,084 | |
| packets sent each second by the median host's machine, and the busiest | 7,600 and 15,700 | 6,400 and 7,600 | |

Both fail, but **here the release recovers, and a55e8217 does not.** That is [bug 2550](bugs/2550-slow-hosts-stay-behind.md). Containers and threads are not its cause.
After the first pair of runs we had concluded that nothing had become worse. That was wrong: full client machines had hidden the difference.

`fenwick-shapes.toml` and fewer hosts were not run, since the evening itself fails on 80.

## Twice the peak, with a cheaper leader

This is one run of a55e8217, by [the same method](where-the-time-goes.md#the-method). It verified all 38.8 million events in 166 s, and **collapsed as before.**

| | 9f48b3b0 | a55e8217 |
| --- | --- | --- |
| a bare round trip before the fault: median, p99 | 9 to 11, 260 ms | 5, 144 ms |
| cores stolen from a host's machine: median, p90 | 0.73, 1.92 | 0.45, 1.94 |
| a write: median, p99, longest | 0.8, 46 and 99 s | 1.5, 48 and 85 s |
| a commit's p99 | 28 s | 35 s |
| the leader's thread before the fault: running, waiting for a core | 0.67, 0.25 | 0.53, 0.51 |
| its second thread | | 0.38, 0.60 |
| containers that the lost zone put on the controllers' machines | 5 | 1 |
| changes of leader, where the fault needs one | 2 | 2 |
| a client machine's busy cores, of four: before the fault, and after | | 2.1, 2.9 |

The leader's machine had no core to spare: the tunnel took 0.7, and both threads waited as long as they ran or longer. So [the second thread](leaders-thread.md) gained nothing there, and the median commit took 2 s before any fault. A controller of such a cluster needs a machine of its own, or less work for each shadow.
The new leader led 3.3 s after the freeze. The benchmark saw the zone's containers served 15 s after it.

These runs took 488 core-hours.
