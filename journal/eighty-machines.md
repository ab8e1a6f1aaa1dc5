# Eighty machines

At d485da2, Fenwick's evening ran at full size, kept every promise, and missed its limits by far. This is the diagnosis, and then [the cures](#the-cures), which brought it [to the edge of them](../docs/reference/scale.md).
The first runs' reports are in `docs/reports/scale` as of 528da1a.

## What binds

The guess had been the controller or etcd, which a line through 5 and 20 hosts put at 0.55 and 0.45 cores. They took 0.3 and 0.25, and no host's thread was full.

Each machine's packets pass through one thread of a tunnel. With four hosts on each machine, at half the load, that thread was full and round trips took a second.
With one host it used 0.54 cores, and on a client machine 0.65 to 0.73. Round trips lengthen well before it is full, and sooner where the hypervisor withholds CPU.

| at the peak of `fenwick` | cores withheld | tunnel's cores | a bare round trip: p50, p90 ms | packets sent again, a second |
| --- | --- | --- | --- | --- |
| the median storage machine | 0.14 | 0.54 | 6, 18 | 55 |
| the worst three | 1.1, 2.0, 0.6 | 0.77, 0.51, 0.76 | 49, 96; 36, 72; 30, 59 | 688, 267, 198 |
| a good one, before it stood in for a crashed host | 0.21 | 0.69 | 12, 31 | 150 |
| and after | 0.21 | 0.79 | 23, 50 | 158 |
| the second worst, standing in for the frozen host | 1.9 | 0.54 | 120, 469 | 836 |

One machine in 80 touches one event in 40, as its home or its owner, so the cluster's p99 is that machine's median or so. And every commit waits for it several times: to flush, to verify and to merge.
Workers that are late then have more to send, and commits came in waves.

**The second guess was that a few bad machines were all of it.** So 64 hosts ran without the 21 worst. Commits kept up, but the p99s were still 593 and 2,919 ms, and a bare round trip from a client
machine took 16 ms at the median. Which machines are bad also changes within minutes. The packets that our design sends at this size are too many for these machines.

## Where the design made it worse

This is how it was at d485da2.

- **A takeover doubles one host's traffic,** since a host has one container by default. Several would be shared out. That was not tried.
- **The stand-in is chosen by load alone,** so it may be a machine that is barely coping. In all three runs the frozen host's container went to one of the worst. At full load taking over then took 4.1 s, and at
  half load over 5 s, after which it was moved again. That log also had a slow machine as one of its two remaining servers.
- **Nothing moves load off a host that is slow** but answers. Logs do leave a slow log server.
- **A container has one batch of orders out at a time,** and one of verifications, so a commit may wait two round trips for each.
- **The bypass mostly fails.** A worker has about 37 KB for each host in a transaction, and the logs took 11.8 bytes for each byte, against 5.0 on five hosts.
- **Sixteen segments use few of the hosts,** so a backlog that is left when the evening ends drains slowly.

## What had been changed

Before those runs: [when a relay sends, and the window for transactions](relay-timing.md), and [the brakes on terminals](terminals-in-trouble.md). A busy log server also stopped watching
its own name in the registry, which had cost etcd a probe a second for each. That saving was not measured.

## A slip that found a hazard

Two benchmark runs were once started on overlapping machines, and hosts of one joined the other's registry, with a longer list of file store instances. They were accepted, took over containers, and
could not find their objects, so workers failed with "the long-term object does not exist". That run was thrown away. Nothing checked that a host's long-term storage is its cluster's. [That is fixed](bugs.md).

## The cures

The first thought was to share a stand-in's load, and to gather more in relays. Both tune a relay that [need not be there](datagrams.md). With that gone, hosts had room, and the client machines were the fullest.

**Counting packets on the machines themselves found more than any model of them.** Three seconds of one client machine's traffic, sorted by the first bytes of each packet:

| packets a second | with datagrams | no stray heartbeat | workers not taken for a crowd |
| --- | --- | --- | --- |
| terminals' writes and answers | 25,100 | 25,000 | 25,000 |
| workers' writes, with their size | 5,800 of 5 KB | 6,100 of 5 KB | 2,300 of 20 KB |
| heartbeats | 6,400 | 460 | 570 |
| bare acknowledgements | 14,900 | 9,300 | 5,900 |
| all | 61,400 | 50,300 | 37,600 |

Three guesses at why the bypass failed were each a real fault, [were mended](wide-commits.md), and changed nothing there. Then ten seconds of one connection showed a small write every two seconds, where one large one was due. The benchmark itself had told
the client that its workers ticked together. Mending that took the logs from 12.2 bytes for each byte to 5.5, and the score from 5,746 to 7,252.

**A takeover took 220 to 650 ms, and the guess was the replay's CPU.** That was 47 ms at most. The rest was waiting for the network, in the worst case for 0.8 s. The stand-in was moving 44,000 packets a second, where it had had 13,000, and losing some,
because everyone whom it turned away came back at once. It now keeps their appends until it serves. It also surveys the log servers while it fences, reads several stretches at once, and asks a second server sooner. A frozen host's
container was then served 280 to 420 ms after the verdict, where it had been 600 and 990, and the longest commit went from 4.6 s to about 2.

**A host that was cut off still stalled commits for 3 s,** though its container was served after 1.3. The simulator showed why: a worker whose home it was waited a second for each call there, and asked that same home for routes.
It now asks another host four times a second while its home has been erring. There the longest commit went from 2.6 s, in the second seed tried, to 1.45 s in twelve. That came after the last run on separate machines.

**The steadiest machines do not stay so.** Clients were placed by the CPU that each machine had lost in the last run, and four of those 24 lost a core or more in the next but one. Ranking by all earlier runs avoided that, once.

## What to try next

- Have a container's next owner read its log *before* a planned move. Going home would then stop commits for a fence, and not a replay.
- Keep a scale's successors off slow hosts, as stand-ins are, and batch the calls that carry late commits.
- Pace a host's answers when a throttle ends.
- Two containers a host were never tried at this size. A stand-in now has room for a second.
