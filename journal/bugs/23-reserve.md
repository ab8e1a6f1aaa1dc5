# Bug 23: An outage of storage used up the reserve, and stopped the cluster for good

## How it showed

With a budget of 256 MB, long-term storage was out and the log was full. Twelve minutes of 5,000 transactions a minute were enough: when storage returned, nothing could be logged, even after restarting every node.
Hosts' hiccups did the same, and so did 20,000 restarts of a host with no calls at all.

## Cause

An entry that may use the whole reserve carries in all that wait before it. There were three ways to spend the reserve on nothing.

1. A log that was stalled for room went on queueing entries: up to 50,000 in the controller, and one for each repeated call in a container. A server charges up to 4 KB for each.
2. Every placement might use the whole reserve, even one that only named a successor.
3. A real move needs an entry, and nothing gave that room back until storage returned.

## Fix

1. Servers say how much room they have for entries that only order things. While no quorum has enough (`Log::is_full`), owners keep such records and barriers in one open batch, and do not send it.
   So a takeover finds nothing to copy either. After 4 KB of records the controller tells calls that add to its state to try again, and its clock stops.
2. On a full log, placements are proposed and sent only while some container is unserved, out of reach of its log, or on a host that is down, sick or draining.
3. Those entries fill files that hold nothing of any other log. Once half of the reserve is gone, a server asks a log to truncate past such a file, if its snapshot fits. The controller takes one, and the file is used again.

That still failed if the controller's snapshot took over about a tenth of the budget, for four more reasons.

4. Servers kept room for the last snapshot and the records since. But the controller's state can grow by many times its records: 2,500 open transactions were announced as 51 KB and took 180 KB.
   The estimate now also goes by the growth of the controller's accounts.
5. Servers heard of the estimate once a second, and events could take the room sooner. They are now told as soon as it has grown by a 32nd of the budget.
6. A snapshot that replaces a much smaller one gives no room back. So one is taken, while there is room, when the state has grown by a quarter and by an eighth of a server's room.
7. The part of the reserve that only takeovers may use could be too small for two snapshots and the files that lie between them. It now holds two and three files, as far as half the budget allows,
   and the shares of other entries shrink first. A server does not start with room for fewer than eight files, where four were enough.

## Tests

- `log_hazards`, module `reserve`: the three reproductions, and the 20,000 restarts with their control, which are no longer ignored.
- `writes_resume_after_an_outage_of_storage_in_which_nodes_of_every_kind_kept_failing` runs two simulated hours. Each has 300,000 transactions, 300 hiccups, 660 restarts of hosts, 200 of controllers and 30 of log servers.
  For a day: `HOURS=24 BUDGET=256000000 cargo test -p anabranch-sim --test sim every_kind`.
- `writes_resume_after_an_outage_of_storage_in_which_a_container_was_called_again_and_again` fails if containers do not hold their batches back.
- `control`, module `reserve`: the hiccups, and five tests named `the_reserve_is_reused_…`. Each restarts hosts 600 times on a full log: with a snapshot of a ninth, a sixth and nearly a quarter of the budget,
  with eight files, and with a state that grows only once the log is full.

**A whole day at 256 MB passed**, in 29 minutes, when an independent review ran it on the fix as first made. Eight hours with a budget of 1 GiB passed too. The largest default budget, 16 GB, was not run, since it needs 48 GB of memory.

On a machine with three runnable threads for each core, the 20,000 restarts took 556 s, their control 497 s and the two hours 423 s. With two for each core, the first two took 225 s and 178 s.
On real processes, the streams were listed for 100 s on a full log, and a host was restarted. Before the fix no write succeeded within 120 s of storage's return, and with it the write did.

`use_up_the_reserve`, in `pipeline/slow_storage.rs`, asserted that some server had refused an entry. Owners now send none that would be refused, so it asserts that a quorum has no room for one.

## Cost

- The log servers' protocol changed: `Room` has `control_bytes`.
- On a full log a container stays away from its preferred host, a host that has joined or come back is not listed until there is room or a container must move, and no successor is prepared on suspicion.
- The reserve is at least four times the controller's snapshot, up to a quarter of the budget. That takes room from events only if the snapshot is over 32 MiB.
- While the controller's state grows, it takes more snapshots and surveys, and servers keep more room from events. That is never over half of the budget, as before.
- A log server refuses a budget of under eight journal files. That can be one that was lowered from over 1 GB to under about 270 MB.
- What is left is the general limit in the guarantees: a budget must hold about four times its logs' snapshots.

## Events all through a snapshot

One case remained after all that. With storage out, a writer sent events while the controller's state grew to about 180 KB, and a tenth of the controller's packets to the log servers were lost, to draw out each snapshot.
Then the log was filled, and hosts were restarted 600 times. With a snapshot of a sixth of the budget, writes resumed when storage returned. With a fifth and with nearly a quarter, none did in ten minutes.
Without lost packets, all three resumed. Each was run with one seed, and the files' contents were not listed.
The guarantees promise progress down to a budget of about four snapshots, so this was a bug.

A snapshot that shared its files with events gave no room back when it was truncated.

**Fix.** Once only the takeovers' part of the reserve is left, a server [compacts](../../crates/log-server/src/compaction.rs) each file in which the controller has nothing and containers have under half.
It reads their entries, checks them, and adds them to the journal again. It gives the file up when the index names a durable copy of each. A start that finds both copies takes the later, as it does after a repair, so no format changed.
A server that started with damage compacts nothing, and a file stays while one of its entries is damaged. The controller is now also asked to truncate files in which containers have a little.

**Tests,** in `control`, module `reserve`:

- `the_reserve_is_reused_though_events_lie_all_through_a_snapshot_of_nearly_a_quarter_of_the_budget` failed before, and passes at its six seeds.
- `no_event_is_lost_though_log_servers_lose_power_while_they_compact_their_files`. It failed when a planted bug left some entries uncopied and gave the file up at once.

**Cost.** A server whose reserve is low reads and writes up to half a file, and at most 32 MiB, for each file that it frees. It looks through its files after each write meanwhile.

## What failed on the way

Servers first asked for files back as soon as data had no room. An administrator's listings could then have the controller take snapshots without end, so they now ask only beyond what an administrator may use.

The test of containers was first written with a budget of 2 MB, where a server charges little for a small entry, and passed without the fix.

Keeping more room for two snapshots, which seemed to be all that a large one needed, changed nothing by itself. Listing each file's contents showed that the estimate was at fault.

Sending placements to hosts without logging them would spend nothing at all. It was not tried, since a later leader would number its assignments behind those that hosts already have.

## Attempt to break it

An independent review read the fix and ran these in the simulator. The new tests are in `control`, module `reserve`.

- **The fix had caused a bug.** Once the leader turned calls away for a full log, it turned away an administrator's rotation of keys too, and by the same check `txn give-up`. These may use the reserve, and now get through:
  `an_administrator_can_rotate_the_key_on_a_full_log` failed before. A drain hung as well, which is [bug 76](76-drain-on-a-full-log.md).
- **A large snapshot.** With 600 restarts of hosts on a full log, writes resumed with snapshots of an eleventh and a ninth of the budget, and not with one of a sixth. A controller that had all the open transactions
  and streams that its limits allow had one of about a twentieth. Those budgets were small, so the reserve was a quarter of each. In one over 512 MiB it was as little as a tenth, which by arithmetic is too little for
  snapshots that the limits do allow. So the reserve now grows with the snapshot. That has a unit test, and was not run at full size.
- A host that alone does not get its storage back, on a full log, is relieved of its container, and writes resume.
- `Roster::needs_a_move` was compared with each rule in `Roster::plan`. It leaves out going home, preparing on suspicion, and joining another container for a pull. None of those frees room.
- The host that is restarted 20,000 times no longer gets its container back on a full log, so that test needs hardly any moves. The new ones restart every host in turn, and assert that containers move.
- Harsher storms were run again, with budgets of 512 KB that are never raised, storms of 40 or 60 s, and at least two clients. The two seeds that used up the reserve pass, though their courses have shifted since.
  Of 540 `redelivery` seeds from 71000000, three made no progress, where four had. Their logs' snapshots took 123, 130 and 166 KB, which is at the stated limit of about a quarter of the budget. None had small snapshots.
  `pipeline` seeds from 71000000 ran for 15 minutes on three threads without a failure, but were stopped before all 1,800 had ended.
  Two of them showed a fault in the simulator: its operator's first call to the registry failed on a connection that the storm had reset, so it would not have raised the budgets. It now asks again.
- The changed `use_up_the_reserve` was checked. It requires a quorum without room, where one refusal by one server used to do, and nothing else in it has changed.

A second review checked that the simulator's operator asks the registry again. It still raises budgets only if the snapshots have outgrown them, by the same measure, so no other stall is excused.

A third review attacked points 4 to 7. It restarted hosts, controllers and log servers 400 times on a full log, with 9, 32 and 64 files, and snapshots of up to 28% of the budget that were made of transactions or of segments.
All four runs recovered, within their budgets. It also found [bug 101](101-deletion-after-a-change-of-leader.md). The simulator [no longer raises budgets](../changed-tests.md#no-second-try-with-a-larger-budget).

A fourth review attacked compaction, and found no way to lose an entry.

- `nothing_promised_is_lost_while_files_are_compacted`, in the log server's own tests, keeps the reserve low under reads, fences, rolls, truncations and changes of budget. It cuts the power or fails a sync during a copy, crashes again during recovery, and flips bits.
  On 2,100 seeds it compacted about 580,000 files. It fails if a file is given up before its copies are durable. The test of a whole cluster passed on 60 more seeds.
- Real log servers with budgets of 64 and 256 MB were killed 571 times while 8 GB went through them, with a container's small entries all through it. Each start gave back every entry.
- **The fix had caused a small bug.** A read stopped short of an entry that was intact, if that was copied and its old file used again meanwhile. Callers then tried another server. The read now begins again, and the test requires whole replies. A later review only read this repair: a read begins again only if the entry has moved, so it cannot spin.
- From reading: a file is not compacted while the server lacks an entry within the range that a ledger has there, such as one that a crash cut in two. That keeps room until the log is truncated, and loses nothing.
