# Bug 1391: `salvage` left out commits that were not merged, and exited with 0

**Closed.** [Damage is now looked for](../looking-for-damage.md), and an offline backup has replaced `salvage`. Entries that are lost with all their copies are under "Not promised".

The work on [bug 1260](1260-lost-registry-and-stopped-nodes.md) left it as a lead. It was then shown on real processes.

## How it showed

Two acknowledged commits waited behind an unreadable piece in a read-only cluster. `salvage` printed none of their events, and succeeded.

## Cause

It read each segment as far as its container had it. The runbook told the operator to wait for merges first, and to stop waiting after a minute.

## Fix

In a read-only cluster, each container reports its last order, and the streams whose merges wait. The leader compares that with its queues, and a stream's description names the containers that lack a commit, have lost orders, or have not reported.
`salvage` waits up to `--wait` for those. It then names them, prints all else, and fails.
It first makes sure that the leader refuses a cut. By reading, it used to print a sound cluster's compacted events before a container refused it. The test of that was not run before.

The leader's queues alone would not do. A leader whose log has gone back delivers no orders, so it never hears that a merge has ended, and may have forgotten one.

**What is left.** A commit that its container was never sent is named, but not printed, if the leader delivers no orders. A leader of release 0.2.0 says nothing. A log that has lost only plain events, with all their copies, shows no sign.

## Tests

`a_piece_can_be_given_up_in_a_read_only_cluster_…` [required the wrong answer](../changed-tests/salvage-awaits-merges.md), and its new form failed before. `sim/tests/log_hazards/unmerged_commits.rs` has the other cases. It reads the new field, so it was not run before.

## Cost

Two fields of messages, which are empty in a sound cluster. An incomplete salvage of a stream takes `--wait` longer. A container that has lost orders fails the salvage of every stream, since nothing says whose they were.
