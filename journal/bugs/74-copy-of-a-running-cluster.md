# Bug 74: a copy that is made from snapshots of a running cluster takes over the original

**Fixed.** Objects now have random bits in their names, and a cluster deletes nothing from before its last break until an operator claims the storage. So even a copy that nothing detects destroys nothing.
[object-identity](../object-identity.md) has that design. The two tests that were expected to fail pass unchanged, and the simulator's `copies` scenario makes copies at random.

The rest of this file describes the earlier fixes, and what they left open. Receipts have since been removed.

## How it showed

An independent review of [bug 10](10-restored-copy.md) ran a copy of the registry beside log servers that had not restarted since it was made. A takeover in the copy
fenced the original's log, and stopped its owner. A copy's controller could also give orders to the original's hosts, and a copy's host passed its clients' calls to the original's leader.
A copy that was given the original's storage took the original's later objects for garbage.

## Cause

A node told a copy's calls from its own cluster's only by the boot that they named. The copy's registry names the right boots until the original's nodes restart.

## Fix

**Calls.** A copy's *callers* are boots that the original's registry has never held. So a process lists its boot in the registry before it calls a node, and names it in its hello, with the revision of that write.
Log servers, hosts and controllers follow the list (`registry/boots.rs`), and read no call of a boot that is not on it. That is decided for each connection, so it covers fences, appends, surveys,
assignments, orders, forwarded calls, relays, pulls, standbys and the exchange of revoked tokens alike. The copy then finds the original's nodes down, and runs on its own.

A caller that a node has once seen on the list never needs the registry again. A node that cannot read the registry cannot tell any other caller from a copy's, and refuses it.
It first asks the log servers, each by the boot that its registry last named, and admits the caller if one has seen it listed (`ledger/membership.rs`). At first a log server asked no one, which was [bug 109](109-log-server-without-the-registry.md).

**Routes.** A host has its routes from a leader that it has admitted, or from a host that it probes. It takes them from that host only if its own leader has called that very process, which no leader does to a copy's.

**Storage.** A badge is made only after the registry has named one of the generation before. A host that starts on storage which is two generations ahead of its registry stops, unless the cluster is read-only (`host/badge/ahead.rs`).

That misses an original that has been idle. An earlier version of this file argued that nothing more could be done, since a copy cannot be told from a restore. But a restore is an operator's act, and can be given one more step. So there are more rules (`host/claim.rs`).

- **Where it runs.** The registry names the machines of the log servers, by the hosts in their addresses, and their folders, by when each was created. No tool that copies files can set that time. A host puts and deletes nothing until a log server on one of those has answered it as a member, and from then on keeps that record up to date.
  A cluster that starts on other machines, or in other folders, waits for `anabranch node claim-storage`. This needs nothing of the original, which may be switched off.
- **Who else is there.** A starting host writes its boot to the storage ten times, a second apart, and deletes nothing until then. Every host reads that object, and objects to a boot that its registry lacks. The copy's host then stops (`badge/challenge.rs`). This needs no difference in addresses.
- **Who else has been there.** Later objects, and one later badge, do not show a copy to be one, since a host that is killed after its put leaves the same. The copy took them for such leftovers, and deleted them without being asked.
  So within about a second of a put, a host raises a number in the registry, and only then writes it to the storage as a *receipt* (`badge/receipts.rs`). A higher number there can only be another registry's.
  A host that starts on such storage stops. A running one looks every 2 s, before each receipt and before each batch of deletions, and then puts and deletes nothing.
- **A strict claim,** which an operator can ask for with `node claim-storage --strict=true`, also names the log servers' boots. Every copy has new ones, so it waits for the operator wherever it runs. So does the cluster itself after a power cut.

## What remains

**A copy is not stopped if it is given the original's own storage, against the documents, and all of these hold:**

1. It has one log server's address and a copy of that server's whole file system, and the claim was not strict when the snapshots were taken. Or an operator has claimed the storage for it.
2. No host of the original's reaches both the storage and its registry as the copy's host starts. With 1 and 3 alone, the copy can put objects for the few seconds until it is stopped.
3. The original has left no receipt since the snapshots. So it has put nothing, or only in about the last two seconds before the host that put it stopped or lost the storage or the registry. No other host makes up for that until its own next put.

No fix keeps both this and recovery from a power cut. Cut the power of a cluster, take snapshots of its disks, start nodes at the same addresses, and delete a stream. In one run they start from the disks, and in the other from the snapshots.
The nodes see the same in both, so the stream's objects are deleted in both or in neither. P2 and O11 of the promises require that they are in the first, unaided, and the original then lacks them in the second.
O11 also rules out keeping them aside to be recovered. A strict claim gives up those promises instead.

An object without a receipt is what a power cut just after the put leaves, so the copy must delete that too. The original may have counted on it, though. If each object waited for its receipt, it would not have.
That was [tried, and not kept](#making-an-object-wait-for-its-receipt). It is possible, unlike a fix for the rest.

**A host of the original's that starts beside a running copy stops,** if the copy has the original's storage and has been claimed or has taken its place. That is intended. Each cluster takes itself for the original, so the host that is starting gives way.
A host objects even before it has passed its own challenge, or two clusters that started together would both pass. The original's host starts again once the copy has been stopped, provided that the copy has put nothing.

When the original starts again, it stops if the copy is running or has put anything. Otherwise `status` names the missing objects, nothing is tiered, and a read of them fails.

A process that is cloned with its memory has the original's boot, and is not told apart. A copy's status page asks the leader that its registry names, so it shows the original until the copy has a leader. It changes nothing.
A client that is given the address of a copy's host cannot tell it from the original's, and neither can one that calls an address which has passed from the original to the copy.

## Tests

- `cargo test -p anabranch-sim --test sim log_hazards::restored_copy::` has the first case, and log servers without the registry. They refuse a copy. A new process takes over if only a minority lacks it, and otherwise once the links are mended.
- `cargo test -p anabranch-sim --test sim log_hazards::running_copy::` copies a whole cluster. It has the copy's controller, its host, both ways into the routes, the shared storage, and the remainder.
  `a_copy_deletes_nothing_from_the_storage_of_an_original_that_has_been_idle` was expected to fail, and passes unchanged. Two more tests there show each of the two rules alone.
- In the same module, `a_copy_that_has_the_addresses_of_a_stopped_original_deletes_nothing_from_its_storage` was expected to fail, and passes. Its log servers' files are on other disks than the original's.
  `a_copy_of_whole_disks_that_takes_the_place_of_a_stopped_original_deletes_nothing_from_its_storage` is the remainder, and is expected to fail. Four tests after it have what the original then does, the strict claim, and receipts.
- `a_copy_of_whole_disks_spares_the_object_that_the_original_stored_just_before_it_stopped` has the object without a receipt, and is expected to fail.
  `an_originals_host_that_starts_beside_a_claimed_copy_stops_and_runs_again_once_the_copy_has_gone` has the host that gives way, and passes.
- `cargo test -p anabranch-cli --test cli operators::other_machines::` has the operator's step, on real processes, also after the folders have been copied back to the same paths.
- In `unwitnessed::control_a_commit_that_is_made_before_the_first_answer_is_merged_if_no_log_has_gone_back`, every host lacks the registry, and admits a restarted controller on the log servers' word.

A copy's revocations have a test there too. Relays, pulls, probes and clients' datagrams go only by the routes, and another test there requires that a copy's never name a host of the original's.

## Cost

A node's hello has 16 more bytes. The registry has a new record for each name and address that a node has had, which is never deleted. A node makes one more write as it starts, keeps one more watch, and lists
those records every 5 s. A host also lists the badges as it starts, and reads the marks before it renews one. A newly started node's first connection waits for up to 2 s at a node that has only just lost the registry.

**The claim.** A cluster whose log servers all start at new host names or IP addresses, while no host runs, tiers nothing until an operator claims the storage. Its logs fill meanwhile, and `node wait` does not show that.
A host deletes nothing for ten seconds after it starts, and for as long as the storage then refuses its puts, unless an earlier host's challenge [still counts](114-no-deletions-from-full-storage.md). It makes ten small puts as it starts, and one more small read every 2 s for ever. The registry has a new record, `StorageClaim`.
A restore of every log server's files into new folders needs the claim too. So does each whole restart on a file system that keeps neither a folder's time of birth nor its inode number. `LogServerRecord` has a new field.

**Receipts.** A host that puts objects reads the registry and tries a write there about twice a second at most, and makes a small put if it came first. Every host makes one more small read every 2 s, and one before each batch of deletions.
The registry has a new record, `StorageReceipt`. A host now refuses a registry that is older than the last put, where it used to allow one renewal of the badge.

**Availability.** A node that is cut off from the registry counts as down towards every process that starts later, unless it reaches a log server that has seen that process listed. So if all log servers are cut off, such a process cannot take the log over until a link is back,
though it has the registry itself. It then goes on unaided. A log server that has restarted since the cut is of no help, since its boot is not known. Processes that were running before are not affected.
At 52adcb5 they all went on, so P1 of the [promises](../../docs/reference/promises.md) now holds only if the nodes that it counts reach the registry, or a log server that does. Log servers have one new call, `Vouch`.

Some such cost cannot be avoided. Cut a ledger's servers off from every node but one new process, which asks to take over. In one run that process is the cluster's own. In the other it is a copy's, and has registered in a snapshot
of the registry that was taken as the links were cut. It can send the same bytes in both, so the servers admit it in both or in neither. Asking hosts and controllers too would narrow the cost a little further, and has not been built.

## What failed on the way

At first a node without the registry admitted an unknown caller "in doubt", until it could read the list. That lost acknowledged events in two ways. Log servers let a copy fence them.
And one such host took the assignment of a copy's leader, and led the original's writers to the copy, even after it had the registry again. Making it forget that assignment did not help.

Refusing every such caller, without asking the log servers, failed the control in `unwitnessed.rs`: no commit was answered under a restarted controller while the hosts lacked the registry.

A host took routes from any host that followed the same leader ([bug 67](67-slow-failovers.md)). But a copy's host finds the original's leader in its registry, so one that had been given a neighbour's address passed the copy's routes on.

At first, hosts that ran for a few seconds on a stale registry went on renewing the badge, and then refused the storage once the newest registry had been put back.
`operators stale_registry::` showed it. A host now checks the registry against what log servers have told it before each renewal.

The exchange of revoked tokens named no boot while a process had yet to register, and so was let in. It now waits for that.

Two smaller fixes were rejected on paper. Callers could name their registry's address, but one cluster's nodes may reach it by different addresses. A log server could check a fence's epoch
against its own registry, but that puts a read into every fence, and leaves appends, truncations and orders as they were.

### Making an object wait for its receipt

Holding back only the log's truncation was rejected by reading. Once a record names the object, nothing reads those events from the log, even if it still has them. Events that bypass the log were never there.

So the *record* was made to wait, for the receipt and the manifest at once. A host gave a receipt straight after a put, and then paused for 10 ms for each host. The test above then passed, and so did `containers`, `log_hazards` without `reserve::`, and 253 of the 254 tests in `pipeline`.

- **`the_index_is_paged_out_while_storage_cannot_keep_up` failed.** 8 of 45 objects held pages, where over a quarter must. By reading, a receipt's put waits behind the large objects in storage that is short of bandwidth, and no more of a stream's index goes out until its last pages are recorded.
  Beginning no upload while pages waited for their receipt gave 9 of 44, and failed too.
- **Bug [142](142-stages-with-a-slow-registry.md) grew worse.** Its patient stages took 69 s instead of 58, and the mixed ones committed 2,130 events in two minutes instead of about 2,600.
- By reading, it narrows the case and does not close it. The snapshots can fall between a receipt and its record, and a delayed put of an old receipt can overwrite a later one.

A third form begins no upload while any listed object has waited a second for its receipt. It passes the paging test unchanged, and the storms of `--test sim seeds::`. The patient stages then take 72 s.
That form was merged as commit 6918ccd, since it fixed a loss. **It caused two new faults, and was undone.**

- On real processes, with a slow registry, a patient worker made no commit in two minutes (`slow-registry`, seed 55197, secure). In three runs the longest waits were 63 s, 65 s and over 120 s. With the same seeds and without it, they were 17 to 33 s.
- `a_worker_that_falls_behind_on_a_throttled_log_soon_commits_on_time_again` failed, with 8.3 s between two commits.

A receipt takes several round trips to the registry and the storage, one after another, and a full log frees no room until they end. No way to shorten that was found in the time left.
Those faults meet any cluster whose log is throttled. The loss needs a copy that is given the original's storage against the documents, and such a copy can still delete every object. So the old bug was judged the lesser.

## Attempt to break it

An independent review looked for new stalls in the simulator, on 8 seeds each with security off and on. Each restarted twelve nodes in turn, while another node was cut from the registry or up to 2.5 s away from it,
the registry was slow for all or had lost power, or the node had just restarted ten times. A write and a commit never took over 1.1 s, and no node of the cluster was refused.

It found the loss through the routes that is described above, and that a host which had admitted a copy's leader made the original read-only ([bug 73](73-no-witness.md)). Both went with admission in doubt.

It only read the rest. The calls that name no boot are probes, the status page's, and the survey of `node declare-lost`, and none changes anything. Clones with memory and renamed nodes were not run, and nothing of this was run on real processes.

That review came before the present rule for nodes without the registry, and the one for routes.

A later review attacked the first of those on 60 seeds, half of them secure. A copy's controller and host called the original all the time, while its nodes restarted and lost the registry at random. Log servers vouched for callers in 56 of the runs.
No event or object was lost, and no cluster became read-only. Whenever the log servers and a leader had the registry, and another kind of node restarted, a write and a commit took under 3 s. It did not attack the rule for routes.

Another review read the claim and the challenge, and ran no copy against them. It found that the challenge had caused [bug 114](114-no-deletions-from-full-storage.md), which is fixed in part.

A further review looked for false alarms from the folders and the receipts, on 80 seeds under load. Each had 14 faults: power cuts of the whole cluster or the registry, rolling restarts, paused and cut-off hosts, and storage that was slow, out or took no puts.
No host stopped, and nothing waited for an operator. On a real file system it found [bug 137](137-folder-on-an-overlay.md). It only read the rest: no device number is used, and one log server's replaced disk leaves the others' claim.
It ran no new copy, no reboot and no etcd. It agrees that the remainder cannot be closed, since a copy may be written back to the very same disks. It corrected conditions 1 and 3, which had promised too much.

An independent review ran an early form of the wait for receipts in the simulator: 3 and 12 hosts, three file stores and a log of 24 MB, with one seed.
It crashed a file store, cut one off from a host, damaged and lost the receipt, and slowed the registry and the storage. Tiering always resumed once the fault was over.
Against the same code without the wait, writes took 60 to 70% longer with 100 ms of latency in the storage, and up to 30% longer under a cap on its bandwidth.

Another attacked the third form, in the simulator only, and found neither a lasting stall nor a false alarm. It ran 60 seeds with one to five hosts and a log of 8 MB, under writes and transactions.
Each drew ten faults: power cuts of the cluster or the registry, lost answers and writes of the registry, crashed and paused hosts, a lost log server, a lost or emptied receipt, and storage that was slow, cut off or took no puts.
Every run tiered all its events, and no host stopped. Read-only clusters, deleted streams and hosts that are not at home were only read.

It measured the wait, on one seed, with three file stores and a log of 24 MB. These are the seconds that writing 80 MB took, without the wait and with it. The log is full for most of that time, so writes go as fast as tiering.

| storage | 3 hosts, objects of 256 KB | 3 hosts, objects of 16 MB | 12 hosts, objects of 256 KB |
| --- | --- | --- | --- |
| prompt | 2.3, 2.2 | | |
| 20 ms late | 2.5, 2.7 | | |
| 100 ms late | 7.0, 7.3 | 3.6, 5.8 | 3.2, 5.6 |
| 500 ms late | 32, 54 | 8.5, 20 | |
| 2 s late | 190, 239 | | |
| capped at 500 KB a second | 161, 170 | 278, 218 | 144, 155 |

With 40 hosts and storage that was 200 ms late, the last events were tiered about a second later than without the wait.
By reading, one receipt that S3 never answers holds up all of a host's tiering for at least 30 s. A store that limits the rate of puts to one name would limit the whole cluster's receipts.
