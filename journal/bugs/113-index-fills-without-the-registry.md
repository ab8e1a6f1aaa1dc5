# Bug 113: without the registry, appends stop when the index is full, though the log has room

**Fixed, at [the second attempt](#the-second-fix).** The manifests of [bug 11](11-old-copy-of-storage.md) caused it. It breaks P3 of [the promises](../../docs/reference/promises.md), and loses nothing.

## How it showed

An independent review stopped the registry in the simulator. One writer went on sending 256 tiny events at a time to 128 segments, on a host with 100 MB of memory and log servers with 256 MB.
Appends stopped in the 1,687th of 2,500 rounds. With the registry, all were saved. So they were without it, once tiering was changed not to wait for the manifest.

## Cause

A container's index has an extent for each append that is only in the log, and has room for one for each 512 bytes of the host's memory, up to two million. The throttle stops writers when that is full.
Tiering used to empty it without the registry. Now an object counts only once the manifest in the registry lists it.

## The first fix

The manifests stay, since the case of bug 11 that they close is worse: it divides the only copy of events between two places.

Once an object has waited a second for the manifest and the index is over half full, the owner pages the index out to its own log ([state/log_pages](../../crates/container-state/src/log_pages.rs)). That needs neither the registry nor storage.
One extent takes the place of 4 to 512, which an entry's body lists, and pages can list pages. Reads and tiering open them. The events stay where they are, and no object counts any sooner.

A stream's backlog is joined into items of an object's size, and no page goes beyond one item. So the log is never truncated past anything that a page names, and a new owner makes objects of about the usual size.

## What it left

The index keeps at least one extent for each segment or shadow, and each object's worth of its stream. By arithmetic, with 1 GB of `--memory` or more and a budget of 16 GB, it can still fill first if one stream has
over about 500 busy segments and shadows in one container. With 256 MB that is about 40. A budget that is ten times smaller allows ten times as many.
To lift that, tiering would have to divide an item among several objects, by runs. That was designed, and not written for lack of time.

Nor does paging help small commits, such as a stage's. Each leaves a run of its own in every segment that it writes to, and a page covers only one run. So commits stop once there are as many of those as the index holds.
With ten commits a second to 16 segments of a container, that is by arithmetic after three and a half hours without the registry, or 50 minutes with 256 MB. Pages would have to list a segment's spans. That has not been tried.

## Cost

- A container's log has two new kinds of record, and its snapshot has one more byte for each extent in the log and each item of a backlog. An extent takes 40 bytes of memory, where it took 24.
- Pages take about ten bytes of the log for each append. The container serves nothing else while it writes them, which it does at most once a second. That pause was not measured.
- Without the registry, a container stops putting objects once their records name as many runs as the index holds.

## What failed on the way

An object was made to count at once while the index is over half full. The test of this bug then passed. But another container put objects into a copy of the storage that lacked those, since no manifest named them.
`nothing_is_put_into_a_copy_that_lacks_only_what_a_crowded_container_tiered_without_the_registry`, in `containers`, shows that, and has been kept.

Other ways were only thought through.

- A smaller extent, or a higher limit, only moves the point at which appends stop.
- The owner could use an unlisted object in memory, and log its record later. Its state would then differ from a replay of its log, and it could take no snapshot meanwhile.
- The manifest could name objects ahead of their puts. But other hosts could then not tell an object that a copy lacks from one that was never put.
- Small appends could be logged again as one. That would halve the log's room.

## Tests

- In `pipeline`, `many_small_appends_go_on_without_the_registry_while_the_log_has_room` was expected to fail, and is otherwise unchanged.
- Its module `log_pages` reads, merges and tiers what has been paged out, with a small cache and across takeovers. Its test `appends_go_on_without_the_registry_though_each_object_has_little_of_each_of_many_segments` is expected to fail.
- `cargo test --workspace --lib log_pages` lets pages fall anywhere among plans, records, merges, truncations and takeovers, and empties each entry as soon as the state allows.

## Attempt to break it

An independent review made owners page all the time, from two extents on, and sent one append in twenty straight into an object. The storms then have pages amid truncations, snapshots, retention, deletions, scales and takeovers.
820 seeds of `pipeline` and 700 of `redelivery` passed, and 200 more of `pipeline` with the fix of bug 140. Salvage was only read.

It found two things. Paging could freeze a host, which is [bug 140](140-paging-freezes-a-host.md). And small commits still stop: `small_commits_go_on_without_the_registry_while_the_log_has_room`
stops at the 248th of 600, and is expected to fail. With the registry it passes.

## On real processes

The audit's `scenarios small-appends --security off --seed 44112` stalled after 496,000 appends without the fix, and passed with it. It does not reach what is left.

## The second fix

Other hosts must be able to learn of every object that counts. The first fix took that to need the registry. But they can read the container's log too.

- An object is listed by a record in its container's log, and counts once that is durable (`tiering/listings.rs`).
- The manifest follows up to 10 s later, or at once if a quarter of the log's room is used. It names the position that it covers, and the log is not truncated past a listing that it lacks. Deletions still wait for it.
- A host that checks another container reads the manifest, and then the heads of the log from that position (`tiering/outside_check.rs`).

Tiering therefore empties the index without the registry, and nothing writes pages to the log any more. Both tests that were expected to fail pass unchanged. [Five others changed](../changed-tests/listings.md).

| option | outcome |
| --- | --- |
| Let the record that makes an object count be its listing | It saves a round trip to the log. But a listing that becomes durable late must be followed by a look for the object, and by then it would count. Log servers also learn that an entry is acknowledged only from the next one, so a reader could miss a dead owner's last record. |
| Replay the whole log, as a successor does, and keep no manifest | A host that starts checks every container. It would decode 80 snapshots on its serving thread. |
| Read the later heads of every log when a host starts | By count that is 40,000 heads for each restart among 80 busy hosts. A log that is growing has a running owner, so it is skipped. |

**What it costs.** If a container's log has no quorum and its owner is gone, other hosts go by its manifest alone, unless they have noticed a swap of the storage. A copy that lacks only that container's unpublished objects is then taken. Objects could so be divided between two copies, which an operator can merge.
A copy that lacks what was put during an outage of the registry used to be good enough, since those objects did not count. Now it must be finished like any other.
