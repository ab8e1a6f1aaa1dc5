# Zones

## The problem

The store knew machines and no zones. Naming a zone as the `--machine` kept copies apart, but then every log used the first server of each zone, and the rest idled.
Observers followed names, so they might all share their subject's zone. At most log2(hosts) hosts could have a verdict, so most of a lost zone waited to be declared down.

## One ring

| option | outcome |
| --- | --- |
| Keep the ring of names, and skip servers whose zone has a copy | Not built. With names such as a1 to a9, every owner in zone a takes b1 and c1 |
| Have the leader assign copies by load | Not built. It needs stored state, and the controller's own log must be placed before there is a leader |
| A ring in which each zone's machines lie at even intervals | Chosen. Without zones it is the old ring. Nine machines in three zones get three copies each. With 27, 27 and 26 machines the busiest gets five, which is a flaw that remains |

The same ring orders the probes and a standby's witnesses. Successors are still chosen by load alone: a container has no data on its host, so its zone matters only for traffic.

While a zone is down, a log takes a third copy in a zone that has one. The other choice was two copies, where any further hiccup stalls the log until it has rolled.
The price is that an entry may then be acknowledged within one zone. The status says that those zones cannot be spared.

## What a zone's loss costs

These are the longest waits in the simulator, with 21 hosts and three seeds. The registry stays up except in the last row. Each change was measured on top of those above it.

| change | case | before | after |
| --- | --- | --- | --- |
| Observers take turns among zones, and a lost zone is not held to the limit on verdicts | a write by datagram; the zone freezes or loses power | 0.90 to 1.12 s | 0.36 to 0.71 s |
| A link between zones is allowed 6 ms more | nine hosts, one zone 6 ms away and the others 0.5 ms apart | its three hosts were found sick at every seed | no verdict, at 8 ms |
| A gateway says that it is cut off | a write by a connection; the zone is cut off, and clients still reach it | up to 12 s | under 3 s |
| Later routes end the pause of a call that lacked a leader | a commit; nine hosts; the leader's zone and the registry freeze, the registry for 2 s; eight seeds | up to 4.3 s | under 3 s |

The last two were surprises, and both lay in the client. It doubles its stay at each gateway that gives errors, and picks the next at random, so one client in nine met three bad gateways in a row.
And in the last case the servers were all serving 60 ms after the registry's return. The worker had overdrawn its budget for retries on watches, and its commit waited 2.2 s for a token.

A wrong guess was that distance needed a measured baseline for each pair of zones. A constant passes the same test, and cannot be taught that a sick zone is normal.

## Real processes

`zone-loss.toml` with TLS on etcd ran at four seeds before the last two changes, on 12 cores of a machine that ran two other benchmarks.

| seed | longest stall | of a commit | ack p99 | outcome |
| --- | --- | --- | --- | --- |
| 1 | 3.2 s | 3.2 s | 220 ms | failed. The machine lost 103 CPU seconds to its hypervisor |
| 2 | 5.3 s | 5.3 s | 33 ms | failed. It lost 17 |
| 3 | 2.5 s | 0.23 s | 16 ms | passed |
| 4 | 2.0 s | 0.22 s | 19 ms | passed |

After those changes it ran at ten seeds, and every event was verified in each. Seeds 1 to 9 ran three at a time, on 10 or 11 cores each, and seed 10 had 16 cores.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| longest stall, s | 2.2 | 2.2 | 1.9 | **5.4** | **3.2** | 2.1 | 2.2 | **4.6** | 2.5 | 2.8 |
| of a commit, s | 0.6 | 1.1 | 0.5 | 5.4 | 0.3 | 0.4 | 0.3 | 3.3 | 0.2 | 2.2 |
| ack p99, ms | **107** | **63** | **77** | **37** | 19 | **38** | **34** | **32** | 21 | 14 |

So only seeds 9 and 10 passed. The crowding probably explains the percentiles. The three long stalls were not traced.

Another trial had two hosts in each zone and a trickle of writes, and killed or froze the zone of etcd's leader. Writes resumed unaided in all 40 runs: after 1.0 to 3.1 s with etcd's usual election timeout,
and after 2.6 to 7.2 s with one of 2.5 s. But `anabranch status --wait 5s` then printed no status in 12 of the 20 runs with a frozen zone. That was not traced either.

With six machines as network namespaces and 500 events a second, a zone that was cut off stalled writes for 2.7 s.

No takeover can begin until etcd has a leader, which takes 1 to 2 s with its defaults, and as long again after a split vote. In one traced freeze, the standby claimed the log 0.5 s after etcd's election,
and the last container was served 1.1 s after it. So the limit of 3 s has little slack. A shorter election timeout would give more, but has not been tried on overloaded machines.

## What is left

- The stalls of over 3 s above, and the status while a zone is frozen. The leader waits for the frozen log servers, standby and hosts, and should do so for all at once.
- Why the standby and the takeovers take a second after a real etcd's election, and 60 ms in the simulator.
- The three open cases of [bug 67](bugs/67-slow-failovers.md). None is a zone's loss: they need links that are broken among nodes that are all up.
- An even load where zones differ in size by one.
- The status page lists `zone_needed`, but has no table of zones.

## On separate machines

One run of `zone-loss.toml` at 29f0ee48 had nine storage machines of four cores, 2 ms apart with an MTU of 1,500. One zone's processes were killed, and another zone was later cut off. All 2.65 million events were verified with no operator, but the longest stall was 7.5 s, the ack p99 192 ms and the commit p99 1.5 s. The stall is not traced. For each byte written, 5.9 crossed between zones.

The question for the release: with [bug 291](bugs/291-takeover-waits-for-a-frozen-member.md) fixed, does the same run stay under 3 s?

It did not. At fc0771c2, on machines 3 ms apart, all 2.65 million events were verified with no operator. The longest stall was 4.1 s, of a commit. The ack p99 was 72 ms, the commit p99 810 ms, and 6.2 bytes crossed between zones for each byte written.
