# A commit that waits for no host

## The problem

At Fenwick's size each commit touches nearly all 80 hosts. It used to wait for each of them twice: to flush its events, and to have them merged. If a scale had replaced a segment meanwhile,
it also waited for that segment's events to be copied ("carried") to the successors. Among 80 machines one is nearly always slow, moving or being scaled, so every worker stopped together.
At 743b04d, on 80 machines, the median commit took 100 ms, the p99 was 5.8 s and the longest 10.7 s. On ten hosts, one container that lacked a quorum for 12 s stopped every commit for as long.

[Vouchers](wide-commits.md) and [carrying ahead](carrying-ahead.md) had each shortened one of those waits. Neither removed one, and carrying ahead left a dead copy in long-term storage for every scale.

## The options

[The architecture](../docs/internals/transactions.md#a-commit-waits-for-no-host) describes the one that was chosen. The first three rows are from a prototype without scales, on ten hosts,
with one host stopped for 300 ms in every 500. Each is a single run on a busy machine.

| option | commit p50, p99, ms | what is wrong with it |
| --- | --- | --- |
| Wait for the merges, as before | 175, 453 | Every host is waited for twice. |
| Answer at the decision | 98, 344 | The flush still waits for every host. |
| That, and put late bytes in the commit request | 39, 73 | A frozen host's 11 MB/s would go through the controller's log. It does nothing for scales. |
| **That, and write late bytes to another container, from which the target pulls them** | see [below](#numbers) | Readers of the affected keys wait for the pull. |
| Merge by reference, and fetch from the holder at each read | not built | Every later reader of a segment would depend on many containers, and retention on all of them. |

The fourth won because a scale is the same problem. In both cases a segment's events lie in another container at the decision, so one mechanism replaces verifying, carrying and carrying ahead.
It was [modelled](commit-model.md) first, which found five faults in the design. [Detours](detours.md) has the client's side.

## Where the built design differs from the first one

- **A seal waits for pulls only in an open stream.** The first design logged no seal while any piece of the stream was unpulled. With 300 commits a second, after a scale some piece nearly always is,
  so the next scale would starve. The rule protects terminals, and a closed stream has none. In an open stream the waiting scale also holds back commits that would add pulls, so that the two take turns.
- **Pulled events get an even share of a container's log, and not first place.** With strict priority one large transaction would hold up the terminals of other streams in that container.
- **Pulled events always go through the log.** Writing them straight into an object would save log bandwidth after a scale, but readers are waiting for them, and an object takes longer. This was not measured.
- **A missing object is waited for, and only a damaged or missing shadow becomes a marker of loss.** The marker is permanent, and an operator may yet restore an object.
- **Sweeps are not ordered with merges any more.** A transaction counts as ended only after its last merge anywhere, which makes the order needless.

## Numbers

Each row is three seeds on one 32-core machine. Times are in milliseconds, and misses are bold. [past-performance](past-performance.md#commits-that-wait-for-no-host) has the other figures of these runs.

| workload | commit p99 | its limit | longest wait for a commit |
| --- | --- | --- | --- |
| `scale-under-load`, which had a p99 of **265** | 105, 104, 87 | 150 | 143, 112, 108 |
| `fast-failover` | 85, 51, 49 | 100 | 226, 87, 79 |
| `slow-host`, without its controller fault | 66, **113**, 66 | 100 | 93, 437, 83 |

The score of `pipeline.toml` did not change: 0.99 times that of 743b04d, in alternating runs.

Two results are not yet understood. One is the run of `slow-host` that missed. The other is `commit-crash-scale`, whose acknowledgement p99 was **33 ms** against a limit of 20, where it had been 15.
Some of its slow seconds come about ten seconds after a scale, when commits are being pulled through the log. That is only a guess at the cause, since the old and new code have not run in turn there.

In the simulator, whose clock does not count computing:

| case | result | test |
| --- | --- | --- |
| One container has no quorum for 20 s | All 120 commits were answered, the longest in 65 ms | `commits_are_answered_and_other_keys_flow_while_one_container_has_no_quorum` |
| The link between two hosts is broken while streams scale | The longest commit took 7 ms. Every key moved within 4.2 s | `the_pipeline_goes_on_while_streams_scale_and_the_link_between_two_hosts_is_broken` |
| Twelve scales during each open transaction | 1.8 times the events' size is stored. It was 5 to 6 times | `twelve_scales_during_each_transaction_leave_little_more_than_two_copies_in_storage` |

## Wrong guesses

- **That removing the waits would be enough for `scale-under-load`.** Its commit p99 fell only from 265 ms to 245, against a limit of 150. Its 400 workers commit at the same instant, and the time was
  never in the protocol. Each worker still held about 105 KB at its tick, and 40 MB take 80 ms to flush at the least. A member of a large group now sends what it holds just before its tick,
  which leaves about 13 KB, and the p99 fell to 156 ms.
- **That the rest was the hosts' too.** A profile showed the controller's thread full for 140 ms in each wave, with 37% of that in page faults and copying. It now touches its memory at the start,
  finds a commit's targets once, and answers a wave before it sends the wave's merges.
- **That a marker of loss could be any event of a certain shape.** A client could write a sound event like it, and stop a stream's merges for good. Only the exact marker counts.
- **That asking a container about its waiting orders could go through its log,** like every other order. Forty such questions a second used up the reserve of a log that was full.
- **That a slow call is never taken for a dead server.** In a secure cluster a call between nodes got no heartbeats unless it had a body. A pull has none, so a slow one was retried for ever. Five simulated clusters in 79,000 showed it.
- **That the result would be less code.** It is not. Without tests, the servers and the protocol grew by about 380 lines net, of which about a third is an index for deletions, rotating the voucher key, and metrics.
  The 375 lines of carrying went, but a container now has a queue for each segment, and the controller tracks completions out of order. The client grew by 600 lines, for detours and repeated requests, which had no counterpart.

## The price

- A stream's first append outside a transaction needs the controller. Commits to such a stream wait for their merges there, as before.
- Readers of a segment wait while its pull does. If a scale is under way in a closed stream, readers of all the scaled keys wait for that pull too.
- A commit that has been answered may not be readable yet. Tests that read straight after committing had to ask to wait, and so must programs that do.
- A detour of a transaction that stays open keeps the holder's later objects of detours from being deleted until it ends. That was found by reading, and has not been measured.
