# Short commits

## The problem

A fraud decision should pass three exactly-once stages in 50 ms. With commits every 10 ms, at 20,000 events a second, it took 600 ms at p99.
Each stage waited for four log writes in series: begin, flush, decision and merge. A worker also read nothing while it committed.

The aims were p99s of 5 ms for acknowledgements, 10 ms for commits and 50 ms from end to end, and 30,000 commits a second at the controller. **This first work met none of those four.**
With commits every 100 ms the aims were 350 ms, and half the score of 10 s commits. One shortened run met both.

## What was built, and what each part gains

All rows are single runs of 16 s at cfb51e98, with TLS, on etcd, on one quiet machine with 32 cores. The build had no link-time optimisation, and had temporary switches to take each part out.
The job is the one in [performance.md](../docs/reference/performance.md#choosing-a-commit-interval), with a scale at 10 s. Rows with a star also timed each step, which costs a little.
The machine drifts by up to 20% between runs, so only the larger differences mean anything.

| build | end to end p99 | commit p50; p99 | ack p99 | score |
| --- | --- | --- | --- | --- |
| none of the three parts | 235 | 9.3; 16.8 | 5.9 | 3,994 |
| all but the spare transaction | 89 | 9.4; 18.2 | 6.1 | 3,729 |
| all but overlapping commits | 84 | 9.2; 16.4 | 6.1 | 3,902 |
| all but early reads and pipelined orders | 102 | 10.6; 21.6 | 7.4 | 3,525 |
| **all** * | **78** | 10.1; 20.9 | 6.7 | 3,397 |
| all, and log servers never wait for a sync group * | 62 | 8.3; 16.6 | 5.4 | 4,002 |
| that, and no node naps * | 66 | 8.2; 17.4 | 6.4 | 3,574 |

The last two rows were trials, and are not in the code. Naps were my first suspect, and removing them gained nothing. The sync group may be worth 1.7 ms a commit, which is within the drift.

**A commit begins a later transaction.** A prefetched `Begin` would have needed no new call, but costs the leader two calls for each commit. A lease of many ids would need no record, but every sweep lists the open ids.
A spare that is not used must be aborted, so a worker asks for one only if it would have used the last. My first version held one spare. A worker whose commits overlap only now and then needs two, or it keeps beginning one and aborting another.

**One commit is in flight.** The controller's check of positions would let several be, but not if a transaction moves no position, as when only a timer has fired. `specs/src/overlap.rs` shows that.
The next flush already runs beside the last decision, so a deeper pipeline would gain only where a decision alone outlasts the interval. A failure marks the next work as incomplete, so it needs no path of its own.

**A merge is read before it is logged.** `specs/src/early_reads.rs` gives the two conditions. This needs pipelined orders too, since the leader otherwise waits for a container's answer before its next call.
My first version could be stuck behind one gap for as long as commits kept coming, and my first test of that passed without the fix.

**Short transactions never wait for an object.** This was the surprise. With the three parts built, the p99s were 510 ms for commits and 2,429 ms from end to end, on hosts with one thread.
A host without an idle moment counts as behind, and then holds small flushes for 400 ms. With three threads in every process the same build gave 19 and 79 ms.
`pipeline.toml` at 100 ms went from 1,808 to 337 ms, but hosts got their threads between those two runs, so this rule's gain alone is not known.

**Three small things were not measured alone.** An exact timer makes a tick 0.1 ms late at the median, against 1.0 ms. The controller writes at once when its log is idle, whatever its pace.
And a worker's window now halves in a second, not at each commit: on a crowded machine it had filled in about half of all transactions.

**Long transactions linger.** On 80 machines, 300 wide commits a second made the leader send 2,000 calls a second. Merges now wait for 2% of their transaction's age.
In the simulator, a second's 100 commits of 10 s transactions reach a container in at most 8 calls.

## Where the time goes

Medians and p99s in ms, from the row "all":

| step | measured | of which | floor, estimated |
| --- | --- | --- | --- |
| the tick is late | 0.1; 0.6 | | 0.1 |
| flush | 4.2; 10.5 | one host takes 2.3; 4.8, its log 1.5; 3.4, and the sync 0.6; 1.4 | 1.0, for two calls and a sync |
| decision | 4.6; 9.0 | the leader takes 2.5; 4.8 | 1.2, for three calls and a sync |
| waiting for three ticks | | | 15; 26 |

So about 2 ms of each step is spent outside the code that serves it. A flush is the slowest of six calls, and a decision passes through a gateway twice. The hosts' main threads, which do both, are about 70% busy.
To reach 50 ms, a stage has about 8 ms for its commit, merge and delivery together.

## The controller

A worker's outcome now takes 2.4 bytes in place of 18, so ten minutes at 30,000 a second is 43 MB of the 50 MB that the default quota allows. That is arithmetic and a unit test. No run has lasted so long, and such a snapshot will delay commits.

`make bench-commit` at 30,000 commits a second, of 30 segments each:

| hosts | p50; p99, ms | merged after the last answer |
| --- | --- | --- |
| 3 | 51; 104 | 613 ms |
| 10 | 146; 216, with the driver 45 ms late | 21 ms |

The trial lasts 2.7 s, so the leader is within about a tenth of that rate. The work for each shadow is still in its one order. A profile on a crowded machine was flat: no function of the controller took over 4%.
The benchmark also measures the hosts, which are its gateways and hold up to 800,000 shadows each. Their cache's sweep took 15% of all the CPU, and is now made more seldom in such a container.

## What was not built

- **Events in the commit's record** would put every stage's bytes through the controller's log, which is 60 MB a second here.
- **A decision beside the flush** would save about 4 ms a stage. A new leader would then have to ask hosts whether a transaction had committed, and an abort would have to fence its shadows. That gives up "a commit waits for no host".
- **Fewer log bytes.** They are still 13 to 14 for each byte. Four streams with three copies each make 12, and only the bypass avoids that, which takes longer than these transactions do.

## What came next

[A later trace](short-commit-stalls.md) found that naps do matter and the sync group does not. It has the present figures.
