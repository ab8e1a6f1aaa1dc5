# Bug 73: a registry that has gone back is not noticed if no running log server is a witness

All three cases are fixed, and so are [the narrower forms](#the-narrower-forms) of 1 and 2 that the first fixes left, and [those that later reviews found](#a-witness-without-clocks). [The last](#the-last-case) could not be fixed while a cluster started by itself, so [only `anabranch init`](../init.md) now creates one.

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
silent ones are fewer than a quorum (`ledger/witnesses.rs`). Every entry of the lost time is on a quorum, and a server that has one refuses the stale registry, so it stays silent and the takeover waits. It also goes on once all the silent ones are declared lost, and `--believe-after` opts out of this wait too.

An independent check also found that servers which had run on a stale registry then refused the newest, so that the cluster never came back. They are now neither fenced nor written to, and a boot's first mark counts on the disk only in the sum of all marks.

Long-term storage is a witness too. A host stops as it starts if the storage's badge is two generations ahead of the registry ([bug 74](74-copy-of-a-running-cluster.md)).

## The narrower forms

**The ledger's servers were cut off, and kept running.** They counted as witnesses, though they had seen nothing of the lost time. No fix can keep all of the first promise of progress here:
to every node that runs after the restore, a run in which the log went on with three others looks just like one in which nothing was written. So the takeover must wait in both, and the fix makes that wait rare.

- Each log server knows since when it has kept reading the registry, with no gap over two seconds.
- An owner that has a quorum tells the members, in each survey, that their ledger is still open. It quotes each member's own uptime from an earlier answer, so a survey that was held up by a cut or a pause cannot pass for a fresh one.
- A takeover has a witness if any server has kept reading the registry since an unrestarted member was last told that. Otherwise it waits as it does for restarted members. It fences no one before then.

When the cut is mended, appends that were held up arrive, and the members make a mark on the stale registry. They then refused the newest. So the marks of the first two seconds after a gap count on the disk only in the sum, as a boot's first does.

**The servers that took their place joined after the backup.** The stale registry does not name them, so no takeover misses them. A new server now registers only once a quorum of the others, or all that are not declared lost, have made a new mark (`log-server/join.rs`).
Those refuse any registry from before it came, and a takeover without a witness waits for one of them.

**The controller's log lost a roll, and the only container that could show it was out of reach.** A server's answer to a survey now names the log's latest ledger there, and how far that was acknowledged.
If that is past where a takeover ends the registry's last ledger, the cluster becomes read-only before the new owner acknowledges anything. A roll that the registry never took cannot cause that, since whatever it acknowledged is in both ledgers.

**Orders are compared by number only.** That could mislead only after a log had gone back unnoticed, been written to, and been replaced by its first version. The last step is itself a stale registry, since it lacks what was written in between.
The servers that took those writes refuse it, and takeovers wait for them, so no leader comes to compare orders. A test forces such a fork with `--believe-after`, and shows that.

## A roll that left no mark

No log server has the registry while the owner rolls, and the new ledger takes one batch. After a restore, the takeover ended the log before that batch.
A server learns that an entry was acknowledged only with the next, so this looks like a roll which the registry never took.

A takeover without a witness now keeps such entries in either case. It has heard from one of every quorum, so it sees each that was acknowledged. It reads those that follow the open ledger's end without a gap
from the later ledger, and writes them back to the open one with its other unsettled entries (`find_strays`). This is safe:

- They are the same owner's, and an owner gives every ledger the same entry under each number. So it is as if one member of the open ledger had had them, and a takeover may always keep such an entry.
- No entry returns that a completed takeover dropped. That takeover put its own ledger last in the record, and only ledgers after the last are looked at.
- If the registry has lost that takeover too, its owner told no one anything before it had an entry on a quorum. One of those servers is heard, or the takeover waits. A later owner's ledger now counts as proof of a stale registry, and nothing is kept then.
- An abandoned takeover leaves only copies of the old owner's entries, as before.

The first version could still lose the entry. A running server that had been told of the roll answered that it had stored copies past the old ledger's end, and kept none.
It now refuses them, so the takeover uses other servers, or waits until those are restarted. On a sound registry no one sends such copies.

## A backup from before the log's first ledger

Such a takeover needed no witness, so the log began again if only servers that had been down since the backup were started.
It now waits as others do, until fewer than a quorum of the servers are silent or all of those are declared lost. If a server has any ledger of the log, the cluster becomes read-only.

A first start does not wait for absent servers. It is enough that a quorum are in their first boot and have kept reading the registry, since they would have seen the marks of a log that had begun.
A server's first lineage is now the number of its first boot, which shows that with no new field. The takeover judges by the survey that it makes anyway, so a healthy start sends no more messages.

## A witness without clocks

Four cases were left, and each lost acknowledged entries without a sign.

1. Both clocks of the ledger's servers stood still from the backup on, as in paused virtual machines. They passed for witnesses.
2. A roll left no mark, and the restore took under two seconds. The former members passed for witnesses, so nothing of the later ledger was kept.
3. A quorum of new servers was started on a backup from before the first ledger. They passed for a first start.
4. A server began its first start before any log did, and ended it after the backup. It joined without the others' marks, and the restored registry did not name it.

**The first three have one cause:** a witness was judged by clocks alone. But a restore restarts the registry. An *incarnation* is a random name for a span in which it was not restarted.
The embedded registry draws one as it starts. etcd has nothing of the kind, since a restored cluster can have the original's id and term. So each connection to a member is one, which only the process that holds it can check.

- Each log server reads the present incarnations once a second. The owner quotes them when it says that the ledger is still open, so each began before that was said.
- After its claim, a takeover asks the registry and the members whether one of those still lasts. If so, the registry has every roll since. A member's incarnations at its start count too, since the ledger was opened after that.
- For a log's first ledger, it takes the incarnations of a server that started while fewer than a quorum had. No log can have begun before then.

The rule of clocks stays as a second condition, since a registry can also be set back while it runs. So nothing passes for a witness that did not before.

**For the fourth,** the exception is gone. It had been there to keep a first start from stalling, which the fix of [bug 119](119-late-server-cannot-join.md) now does.
A new server makes its own first mark before it looks for ledgers or asks for marks, and a takeover counts a server that has a mark and has never registered as silent.
So every backup with a ledger either names it, or is older than the marks that were made for it. That also covers a backup between those marks and its registration, which had been a limit.

The tests of 1, 2 and 4 in `unwitnessed.rs` have lost their marks, and are otherwise unchanged. `cargo test -p anabranch-sim --test sim log_hazards::witnesses::` has 3, more forms of 1 and 4, and servers whose incarnations are their own, as with etcd.
`cargo test -p anabranch-cli --test cli incarnation` restarts a real etcd and a real embedded registry. No whole cluster on etcd has been run through these cases.

The simulator's tests of the four cases failed before the fix. With it, 6,000 new seeds of the `ledger` scenario passed. A later review found [bug 139](139-deposed-owner-after-a-restore.md): see [its record](../review-log.md).

It costs a read of the registry before each takeover fences, and each log server one more read a second of each of the registry's members. The protocol changed.
If the registry restarts between an owner's last word and the takeover, that waits while a quorum of log servers is away. With etcd, one unbroken connection of one member is enough to avoid that.
A log's first ledger waits in the same way once the registry has restarted, or with etcd, the first servers have.
A new server that is stopped for good before it has joined counts as away until it is declared lost.

## A log that began on later servers

A backup named three servers and no ledger. Those then lost the registry, three more came, and a log began on the new ones. After the restore the named three ran, none had seen anything, and the log began again, empty.
The cause was an exception in `await_witnesses` (`log-server/join.rs`): a new server asked for no marks while no log had a ledger.

The exception is gone. Every new server waits until two others have made a mark, or fewer than two have not, or all of those are declared lost.
Say that three servers had joined by the backup. A log that begins later either does so on a quorum of the named servers, or needs one that came later, and then two of the named ones have made a mark since.
Either way, two named servers refuse the backup or show the ledger, and a first ledger without a witness waits for one of them.

A wait of new servers has stalled first starts before ([bug 119](119-late-server-cannot-join.md)). This one holds a server up only while two that have joined make no mark, and fewer than two make one:

| a first start in which | a new server |
| --- | --- |
| it is the first, or the only one | asks no one |
| the others run, however their starts are staggered | joins after their marks |
| one other has stopped for good, or has been renamed | joins, about a second later at worst |
| others stopped before they had joined | does not ask them |
| two that had joined are away or lack the registry, and two others run | joins |
| two that had joined are away or lack the registry, and fewer than two run | **waits,** until two run or the absent ones are declared lost. After 5 s its log and `/readyz` say `it is new`, and name them |

The last row is the cost ([bug 149](149-new-server-waits-for-two-lost-ones.md)), and was already so once any log had begun. It can hold up a cluster with five copies of which three servers run, if two of those come after the other two have joined and stopped.
No weaker rule will do. The two absent ones could begin the log again after a restore, and to them that would be a sound first start with one server away.

The tests are in `log_hazards`:

- `a_log_does_not_begin_again_with_the_named_servers_if_it_began_on_later_ones` has lost its mark. [Its setup had to change](../changed-tests.md#bug-73-new-servers-wait-before-any-log-has-begun).
- `a_log_does_not_begin_again_on_a_backup_that_names_three_servers_whichever_run` draws which servers are away before the restore and which run after it, on 60 seeds.
- `first_starts::` has staggered starts with three and five copies, with any one server lost, and the wait with both of its ends.

The first two fail without the rule, and so does the test of the wait. With it, 3,000 new seeds of the `ledger` scenario passed.
An independent review ran 2,000 random first starts, and none stalled with at most one server lost. It ran about 86,000 `ledger` seeds, most of them only until every server had joined, and found the one stall of bug 149.

## The last case

This section describes the case as it stood before [`anabranch init`](../init.md) closed it. Its four tests now pass, and the rules above for a log's first ledger are gone.

**A backup has no ledger at all, and is from before three log servers had joined.** If the logs then began on servers of which it names at most one, and it is restored and run without those, the logs begin again, empty.
The tests are `a_log_does_not_begin_again_with_new_servers_on_a_registry_from_before_its_own` and `a_log_does_not_begin_again_with_new_servers_and_one_of_the_two_that_a_backup_names`, which are expected to fail.

**A backup that names three servers can do the same, if two of them are then declared lost and run again after the restore.** New servers joined without their marks, and the restore undoes the declarations.
`a_log_does_not_begin_again_with_two_servers_that_were_declared_lost_before_it_began` is expected to fail. With a ledger in the backup, the same steps lost nothing.

No fix is possible while a first start needs only the registry and a quorum of log servers, as P1 and P2 of the [promises](../../docs/reference/promises.md) say. Take two runs, which are the same until the backup.

- In the first, servers A start, a log begins on them, and an entry is acknowledged. Before anything is tiered, every node stops, and the backup is restored. Servers B and an owner start, on machines that were off.
- In the second, every node stops at the moment of the backup, and the registry restarts. The same servers B and the same owner start.

In both, the registry has the same contents and a new incarnation, the disks of B are the same, and no message comes from A. So every node that runs does the same in both.
The second is a sound first start with at most one of its named servers away. It must make progress, and if the backup names none, there is not even a server to wait for. So the log begins in the first too.
The entries are still on the disks of A.

**Long-term storage does tell the runs apart, if it is the same one and answers.** Hosts stop on storage that has a later receipt than the registry ([bug 74](74-copy-of-a-running-cluster.md)). The first receipt used to come with the first object,
ten seconds after the first event. A host now gives one as soon as it has begun a container's log (`note_log` in `badge/receipts.rs`), and nothing waits for that. It costs one write to the registry and one small put for each host, at a first start.
Without it, `hosts_refuse_a_backup_from_before_any_log_began_though_nothing_has_been_tiered` finds the restored cluster running, and without its stream. The three tests above have logs alone, and no storage.
So in a whole cluster, the bug also needs other storage, storage that took no put after the logs began, or storage that is out as the hosts start on the backup.

Two rules would close that too, each by giving up the proof's premise, and so breaking P1 and P2 in every first start. **Neither has been built or tried.**

- **An operator starts a cluster's logs,** with a command that counts only until the registry restarts. It is one more step in every installation, and again if the registry restarts during it. Automation that repeats the step after a restore would undo it.
- **Long-term storage records that the logs have begun,** before anything is acknowledged, and a first ledger is refused if that record is there and the registry has no ledger. No cluster could then first start while its storage is down, and the controller would need a host to begin its log. It would not help a restore that is given other storage.

## Limits

- A loss of under two seconds can still go unnoticed, as the [guarantees](../../docs/reference/promises.md) say. The check of later ledgers narrows that, but a server learns that an entry was acknowledged only with the next.
- A registry that is set back without a restart, or behind a proxy that hides one, is noticed only by the marks and the clocks.
- `--believe-after` opts out of the wait for a witness, and of the check of later ledgers. So does declaring a member lost, of the latter.

## Tests

- `cargo test -p anabranch-sim --test sim log_hazards::unwitnessed::` has the three cases, the narrower forms, the fork, the return of the newest registry, and the waits on a sound registry.
  A control checks that withheld orders are merged if no log has gone back, also after a change of leader.
- `cargo test -p anabranch-sim --test sim log_hazards::reserve::a_deletion` has a deletion withheld on a full log.
- `anabranch-audit scenarios unwitnessed-stale-registry` is case 1 on real processes. It passed again after the fixes of the narrower forms, which have no scenario.
- `cargo test -p anabranch-controller --lib receipt_that_names_an_order` has the check of receipts. No test of a whole cluster depends on that check, since in each of them a host or a container shows the loss first.

## Cost

Availability: if all of a ledger's servers restart and two other log servers stay away (three, with five copies), its takeover waits until one returns or all are declared lost.
It also waits if as many are away, and the owner was lost while every log server that the new owner reaches lacked the registry, or before the wall clock of each leapt forward. The former has been seen with half of all links broken.
A log's first ledger waits in the same way, unless a quorum of servers have neither restarted nor lacked the registry since they first started.
A takeover without a witness also waits while a server that answers cannot give the entries of an unfinished roll. Stopping that server ends the wait.
While two log servers are away and fewer than two run, a new one cannot join until the missing ones are declared lost, even before any log has begun.

Every takeover fences one round trip later. Surveys and their answers have new fields, and log servers a new call.

An answer to a transaction's append has one more number, a receipt one for each container, and a host's report one. The controller's log does not keep them, but its format changed.

The controller's log has two new records, and its snapshot a new field. An order that is queued before its container's first answer to a leader waits for one more write to that log.
On a full log, that takes at most one entry of the reserve for each container and leader.

## What failed on the way

Two stricter rules were built and dropped. With every takeover waiting for all servers but one, the test of random links failed, and any two dead log servers of 80 would have stopped every takeover.
With a commit waiting until each of its containers had answered the present leader, a sound cluster did not answer one in 60 s, against P5 of the [promises](../../docs/reference/promises.md).

Comparing a checksum of the container's last order was considered for 3. It is not enough, since a log that has gone back hands out the same ids again, and so can make the same order.

The orders in receipts did not fix case 2 by themselves. Its test has no sweeps, and the events took a detour to a container that had had no order.

With `--believe-after`, the wait for a witness at first had a timer of its own, before the usual one. Seed 350 of the ledger's storms found that this doubled the wait that the flag promises.

With the release kept out of the reserve, a deletion on a full log never ended. The first of the `reserve::a_deletion` tests fails in that way.

## Attempt to break it

An independent review ran case 1 on 60 seeds, with three or five copies, one to three spare servers, any number down since the backup and restarted up to twelve times on the stale registry, and any of the others started. No takeover lost an entry.
It made a sound cluster read-only through the hosts' new evidence, with a copy's leader. That is fixed ([bug 74](74-copy-of-a-running-cluster.md)), since a host no longer admits such a leader.

It proposed the narrower rule for witnesses.

An independent review read the fix of case 3, and found neither a hang nor a false alarm. The last released order never falls, and none is sent before its release is durable, so no leader underrates what was sent.
Every new leader asks every owner, and every answer in step releases what is withheld. It ran the test of case 3 and its control on 20 more seeds, and both passed.
It checked the changed helper in `unwitnessed.rs`. The two older tests have the same steps, times and seed, and now also require that the cluster becomes read-only.

A later review attacked the fixes of the narrower forms. It found the clocks that stood still, the roll without a mark and the backup from before the first ledger, and four faults that it mended. Each has a test in `unwitnessed.rs` that failed before.

- **One declaration could lose entries.** A server was declared lost, returned after the backup, and made a quorum with one other. After the restore only that other one counted as silent, so the takeover went on without an entry.
  Servers that are declared lost now count with the silent ones, unless all are.
- **Suspended machines passed for witnesses,** and a takeover went on with 1 of 11 entries. A server's uptime now also counts its wall clock's leaps forward.
- **No new server could join while the registry took over a second to answer.** The others took every read for their first after a gap, so none of their marks counted. For that purpose, a gap must now also be twice as long as the one before.
- **A first start could stall.** A server that was ready a moment after the first logs had begun waited a second or two to join, and for good if another was lost meanwhile. That failed seed 284 of `pipeline` and seed 209 of `redelivery`.
  A server no longer waits if no log had a ledger as it began to start. One that starts later still does.

It ran 2,000 seeds on a sound registry, with 2 to 8 servers and 3 or 5 copies. Three owners raced and abandoned takeovers, while servers joined, restarted, paused, and had their clocks jump, links were cut, and the registry was slow or down.
None became read-only or lost an entry, and in each a takeover ended and every new server had joined once all were started again. In 14 the final read failed until it was repeated. Wiped disks were left to the ledger's storms.
A loss of under two seconds and `--believe-after` are outside what the guarantees promise, and were not run.

A further review attacked those four repairs. It broke the last: see "A first start that outlasts the backup" above. It found no fault in the other three by reading, and the four repairs' tests passed on 20 more seeds.

Another review attacked the fixes of the roll without a mark and of the backup from before the first ledger, with a sound registry. It found no fault in them, and they stay. They have run only in the simulator.

- `unfinished_rolls_and_abandoned_takeovers_leave_one_history` cuts five owners off in their rolls, restarts the members, and abandons takeovers. On 150 seeds no entry was lost, returned or changed place, and no cluster became read-only. It keeps 12.
- Takeovers on four servers kept unfinished rolls of up to 40 MB, with budgets of 64 MB. No run had servers too full for the copies.
- Of 7,500 new seeds of the `ledger` scenario, three stalled. They stall without these fixes too: the rule for new servers causes that ([bug 119](119-late-server-cannot-join.md)).
- By reading, servers learn a ledger's end only from a record that the registry has taken, so a sound takeover's copies are not refused.
- By reading, a takeover asks only one server for the entries of an unfinished roll, and picks the same one each time. If that one answers surveys but its reads hang, the takeover waits until it is stopped, though others have the entries. A test then showed that, and it now asks every server that has them.

An independent review attacked the rule that new servers wait before any log has begun, in the simulator only. The rule stays. It found the form with servers that were declared lost, and [bug 149](149-new-server-waits-for-two-lost-ones.md).

- It ran 2,000 random first starts with the rule and without: 2 to 7 servers, 3 or 5 copies, with and without security, starts up to 5 s apart, pauses and power cuts, and a registry that restarted or was up to 900 ms late.
  With at most one server lost, every other joined and the log began. With five copies and two lost, no log began in 60 of 175 runs, against 59 without the rule. In 16 of those a server could not join, against none.
  The longest wait to join rose from 20 s to 27 s. With no fault and a prompt registry it was about 0.1 s.
- Of 206,000 seeds of the `ledger` scenario, one stalled. All but 6,000 were stopped as soon as every server had joined. So were 30,000 each of `pipeline` and `redelivery`, of which two failed by [a fault of the test](../changed-tests.md#a-drain-of-a-node-that-has-yet-to-join).

Another attacked the receipt that the storage is given as soon as a log has begun, in the simulator only. It found no false alarm in 150 first starts with one to five hosts, each with up to seven power cuts of the registry, the hosts, some nodes or all.
The storage always had its receipt ten seconds after the containers served. It ran two forms that the receipt misses. In both, the restored cluster began again, empty, and acknowledged a write.

- The storage took no put between the logs' beginning and the restore.
- It has the receipt, but is out when the hosts start on the backup. They stop once it is back. `a_cluster_does_not_begin_again_on_a_backup_from_before_any_log_began_while_its_storage_is_out` is expected to fail.
  Hosts that waited for the storage would close this, but no cluster could then first start while its storage is down. That was not tried.
