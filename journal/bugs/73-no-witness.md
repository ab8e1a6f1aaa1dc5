# Bug 73: a registry that has gone back is not noticed if no running log server is a witness

All three cases are fixed as they were found. Narrower forms of 1 and 2 [remain](#what-remains).

## How it showed

An independent review of [bugs 7](07-takeover-on-a-stale-registry.md) and [68](68-accepted-stale-registry.md) made three cases in the simulator.

1. All three servers of a ledger went down just before a backup of the registry, and the log went on with three others. After a restore, only the first three
   were started. A takeover went on with 1 of 11 acknowledged entries. With only two of the three, it waited.
2. The controller's log went back unnoticed, and the leader could not reach the one container that would have shown it. A commit was acknowledged, and never merged.
3. As in 2, but the leader changed before the container answered. The commit was then called readable, though it was never merged, and the cluster went on.

## Cause

Only a log server that ran during the lost time, and reached the registry, can tell that it is missing. The last second or two have no witness at all.
In 2, a commit waits for no host. In 3, a leader could not tell which of the orders in its log an earlier one had sent, and took them all as sent.

## Fix

**Case 3.** Before a leader logs anything that may queue an order, it logs `WithholdOrders` for the containers that it has not heard from. When one answers in step, it logs
`ReleaseOrders`, and sends the orders once that is durable. A later leader so knows the last order that can have been sent, and believes no answer beyond it.
A release that orders wait for may use the log servers' reserve, as a placement does, since one of those orders may be the deletion that makes room.

**Case 2** has two more witnesses, and a commit waits for neither.

- A host tells each leader of the latest other leader that has asked it for reports. If the controller's log has no ledger of that one, it has lost a takeover, and the cluster becomes read-only.
- A container's acknowledgement of a transaction's append carries the number of its last order, and the receipt passes that on. The leader turns away, as "not applied", a receipt that names an order
  which no leader of its log can have sent. A sweep goes to every container soon after a transaction's end, so any container will do. A client that lies holds up only its own commit.

**Case 1.** A server that has restarted may have been down for all the lost time. So before a takeover fences one, it needs an answer from a member that has not restarted, or from so many of the cluster's log servers that the
silent ones are fewer than a quorum (`ledger/witnesses.rs`). Every entry of the lost time is on a quorum, and a server that has one refuses the stale registry, so it stays silent and the takeover waits. Servers that are declared lost do not count, and `--believe-after` opts out of this wait too.

An independent check also found that servers which had run on a stale registry then refused the newest, so that the cluster never came back. They are now neither fenced nor written to, and a boot's first mark counts on the disk only in the sum of all marks.

Long-term storage is a witness too. A host stops as it starts if the storage's badge is two generations ahead of the registry ([bug 74](74-copy-of-a-running-cluster.md)).

## What remains

**Of case 1:** the ledger's servers were cut off and kept running, or the servers that took their place joined after the backup. Take six log servers, and a log whose open ledger is on A, B and C. Those three are cut off, and the registry is backed up.

| | the quiet run | the busy run |
| --- | --- | --- |
| next | nothing is written | the log rolls to D, E and F, and acknowledges events. Long-term storage is unreachable |
| then | all but A, B and C lose power | the same, and the registry's disk is put back to the backup |
| at last | the links are mended. The registry, the storage, a host and a controller start. D, E and F stay down | the same |

Every node that runs at the end sees the same in both runs: the same registry, byte for byte, the same storage, and the same disks and memory on A, B and C. So the takeover goes on in both or in neither.
If it goes on, the busy run loses acknowledged events. If it waits, the quiet run breaks "Progress" in the [guarantees](../../docs/guarantees.md), since the registry is sound and all the ledger's servers answer and have kept running.
A fix could only change the busy run, by refusing to acknowledge on D, E and F until A, B, C or the storage had been told. That run has the registry, a quorum and a host, so this breaks "Progress" too. So no fix keeps both promises.

We also built the stricter rule, by which every takeover waits for witnesses, whether or not its members have restarted. The test of this case then passed. But an older test of random links, which has since given way to a stricter one, failed:
writes stalled for 4 s where 1.5 s is allowed. And any two dead log servers, even of 80, would stop every takeover until an operator came. It would still miss servers that joined after the backup. We did not keep it.

Servers that have been written to on a stale registry in this way refuse the newest, since they may hold acknowledged events that it lacks. What is left is [a salvage](../../docs/runbook.md#salvaging-a-cluster).

**Of case 2** needs the controller's log to go back unnoticed, so either the above or a loss of under two seconds. Besides, no running host has had a leader that was lost, no container that took the commit's events had an order in the lost time,
and those that had one are out of the leader's reach. The commit is then acknowledged, and is never merged. The leader sees just what it sees in the test's control, where the commit must not wait for that container.

No fix keeps all the promises. Let the lost time hold a stage's commit, which moved a group's position from *p* to *q* and was merged by container X. Every node that saw any of that is now out of the leader's reach. The leader has the position at *p*, so a worker does that input again, and commits.
The leader cannot tell this from a run in which nothing was lost and X is merely away. There P5 of the [promises](../../docs/promises.md) requires an answer, so it answers here too. Both commits are now acknowledged. Merging the second stores each result twice, against promise 4, and not merging it breaks promise 1.

We also built the stricter rule, by which a commit waits until each of its containers has answered the present leader. The test of this case then passed, and
`control_a_commit_that_is_made_before_the_first_answer_is_merged_if_no_log_has_gone_back` failed: on a sound cluster, a commit was not answered in 60 s because one host was out of reach. That breaks P5, so we did not keep it.

Two things would lessen the harm, and have not been built. `salvage` could print such a commit, since it is in the log and its events are in shadows. And a takeover could notice a lost roll if a log server that answers it holds acknowledged entries of the later ledger, as the servers in the test do.

## Tests

- `cargo test -p anabranch-sim --test log_hazards unwitnessed::` has the three cases, the return of the newest registry, and the wait on a sound registry. The two remainders are expected to fail.
  A control checks that withheld orders are merged if no log has gone back, also after a change of leader.
- `cargo test -p anabranch-sim --test log_hazards reserve::a_deletion` has a deletion withheld on a full log.
- `anabranch-audit scenarios unwitnessed-stale-registry` is case 1 on real processes.
- `cargo test -p anabranch-controller --lib receipt_that_names_an_order` has the check of receipts. No test of a whole cluster depends on that check, since in each of them a host or a container shows the loss first.

## Cost

Availability: if all of a ledger's servers restart and two other log servers stay away (three, with five copies), its takeover waits until one returns or is declared lost. A member that has restarted is fenced one survey later, which takes up to 50 ms if a server is frozen.

An answer to a transaction's append has one more number, a receipt one for each container, and a host's report one. The controller's log does not keep them, but its format changed.

The controller's log has two new records, and its snapshot a new field. An order that is queued before its container's first answer to a leader waits for one more write to that log.
On a full log, that takes at most one entry of the reserve for each container and leader.

## What failed on the way

Comparing a checksum of the container's last order was considered for 3. It is not enough, since a log that has gone back hands out the same ids again, and so can make the same order.

The orders in receipts did not fix case 2 by themselves. Its test has no sweeps, and the events took a detour to a container that had had no order.

With `--believe-after`, the wait for a witness at first had a timer of its own, before the usual one. Seed 350 of the ledger's storms found that this doubled the wait that the flag promises.

With the release kept out of the reserve, a deletion on a full log never ended. The first of the `reserve::a_deletion` tests fails in that way.

## Attempt to break it

An independent review ran case 1 on 60 seeds, with three or five copies, one to three spare servers, any number down since the backup and restarted up to twelve times on the stale registry, and any of the others started. No takeover lost an entry.
It made a sound cluster read-only through the hosts' new evidence, with a copy's leader. That is fixed ([bug 74](74-copy-of-a-running-cluster.md)), since a host no longer admits such a leader.

It found the two runs of "What remains" to be alike, as claimed. But they show that no fix is possible only where the later servers joined after the backup. Where the stale registry names them, they show that safety must be paid for with progress, as the fix of case 1 already does. The rule that was built and dropped paid far more than it had to, so **a narrower fix is left to try.**
A member could cease to count as a witness when it loses the registry, and count again once its ledger's owner has written to it since. A takeover would then wait only if the owner was lost in an outage of the registry, with two log servers away.
By reading, one member that was cut off or paused and kept running is enough for the remainder, since the takeover asks for any one.

An independent review read the fix of case 3, and found neither a hang nor a false alarm. The last released order never falls, and none is sent before its release is durable, so no leader underrates what was sent.
Every new leader asks every owner, and every answer in step releases what is withheld. It ran the test of case 3 and its control on 20 more seeds, and both passed.
It checked the changed helper in `unwitnessed.rs`. The two older tests have the same steps, times and seed, and now also require that the cluster becomes read-only.

One limit is known by reading: orders are still compared by number, so a log that goes back, is written to, and is then replaced by the first version can go unnoticed.
