# Eighty machines

Fenwick's evening ran at full size, kept every promise, and [missed its limits by far](../docs/scale.md). The machines were to be had for 35 minutes, so this is a diagnosis, and no cure was tried at that size.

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

## Where the design makes it worse

- **A takeover doubles one host's traffic,** since a host has one container by default. Several would be shared out. That was not tried.
- **The stand-in is chosen by load alone,** so it may be a machine that is barely coping. In all three runs the frozen host's container went to one of the worst. At full load taking over then took 4.1 s, and at
  half load over 5 s, after which it was moved again. That log also had a slow machine as one of its two remaining servers.
- **Nothing moves load off a host that is slow** but answers. Logs do leave a slow log server.
- **A container has one batch of orders out at a time,** and one of verifications, so a commit may wait two round trips for each.
- **The bypass mostly fails.** A worker has about 37 KB for each host in a transaction, and the logs took 11.8 bytes for each byte, against 5.0 on five hosts.
- **Sixteen segments use few of the hosts,** so a backlog that is left when the evening ends drains slowly.

## What was changed

Before the full-size runs: [when a relay sends, and the window for transactions](relay-timing.md), and [the brakes on terminals](terminals-in-trouble.md). A busy log server also stopped watching
its own name in the registry, which had cost etcd a probe a second for each. That saving was not measured.

## A slip that found a hazard

Two benchmark runs were once started on overlapping machines, and hosts of one joined the other's registry, with a longer list of file store instances. They were accepted, took over containers, and
could not find their objects, so workers failed with "the long-term object does not exist". That run was thrown away. Nothing checked that a host's long-term storage is its cluster's. [That is fixed](bugs.md).
