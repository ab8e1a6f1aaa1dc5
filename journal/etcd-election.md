# etcd's election: short, and not off the path

## The problem

A zone that is lost may hold etcd's leader, the leading controller and a third of the log servers. With etcd's defaults, its election alone took a median of 1.39 s, and the longest write 2.62 s, in twelve frozen zones of release 0.3.0.
The aim is one second. A takeover calls etcd five times in turn, and a new leader does so before any host can.

## What was done

| change | why |
| --- | --- |
| An election timeout of 250 ms, with heartbeats of 50 ms | The election then ends before the controller's failure has been noticed. One file, `deploy/etcd.env`, has the settings for deployments, tests and the benchmark. |
| A node uses its own zone's member, and returns to it | The survivors then keep their sessions and watches. Zones are written in `--registry`, since nothing else tells members apart on one machine or behind other names. |
| An answer is late after 100 ms, and not 250 | That is for nodes that know no zones. A search that found nothing could also put the next off for 4 s, if answers were late now and then. Only a search that follows at once now counts as a repeat. |
| A roll reads all marks once at most, and not twice | Every log rolls when a zone is lost, just as takeovers need etcd. Among 60 simulated servers, three rolls read 62, 62 and 3 records. Each used to read over 120. |

A trial on 0.3.0 had separated the first two. A timeout of 300 ms alone took the longest write's median to 1.48 s, and the own zone's member with quick suspicion took it to 1.06 s.

These are seconds after the loss of the zone with etcd's leader, on nine real hosts with 1,000 events a second. The machine was very busy with other work, and stand-ins had yet to be added.

| fault | etcd elects | a controller leads | all are served | longest write |
| --- | --- | --- | --- | --- |
| frozen, four times | 0.24 to 0.27 | 0.40 to 0.45 | 0.57 to 0.69 | 0.74 to 0.97 |
| killed, four times | 0.25 to 0.44 | 0.35 to 0.50 | 0.55 to 0.65 | 0.64 to 1.29 |

The first three changes were then timed against their parent commit, in turn, on 32 quiet cores with TLS. The workload was `zone-loss.toml`, cut to 48 s with faults of 7 s, on a new seed for each run. Every event was verified.

| seconds, in three runs each | before | after |
| --- | --- | --- |
| longest write, zone killed | 1.66, 2.47, 1.12 | 0.82, 0.96, 0.91 |
| longest write, zone frozen | 2.96, 2.75, 2.76 | 1.14, 1.35, 0.87 |
| `commit_stall_s` | 5.13, 5.66, 0.13 | 4.93, 4.96, 2.52 |

So a frozen zone still missed the aim of one second twice, and two runs of each side failed the workload's limit of 3 s by a stall of commits. That stall was not traced.

## The cost

Heartbeats come twice as often. The three members of an idle cluster of nine hosts took 0.04 cores, in one run. An etcd whose syncs take a good part of 250 ms holds needless elections, or fails to end one, so its timeout must then be raised. Appends wait for neither.
The shortest timeout that etcd allows is five heartbeats, so a shorter one would cost an idle cluster more.

## Why takeovers still use etcd

A frozen zone is noticed after about 0.36 s, so taking etcd off the path would gain nothing there. It would gain about 0.3 s where processes are killed, whose connections show that at once. It was designed and not built, since an owner would then acknowledge events in a ledger that the registry lacks.

| what goes by the registry's copy | what it would need |
| --- | --- |
| A log server's start refuses a registry that lacks the latest owner's ledger | After a power cut in that moment, no server would start. The check would have to go. |
| A drain ends when no record names the server | The first ledger could use only servers of the last one, which the registry does name. |
| The loss of most keepers | The last ledger would be lost with them, and the cluster would become read-only. |
| Two standbys' race for one epoch | With three keepers of five left, each could win some and neither all. They would need an order. |
| A new leader's continuity, and a host's check of its first assignment | Each would have to go by watches. |

If failures come to be noticed in under 0.25 s, this is the next step. The safe form is a fast path that is taken only when the keepers' ledgers equal the registry's last known ones, after which the owner changes nothing until the registry has its copy.
