# Bug 638: one stuck merge stops all streams' transactions

An independent test of commits found it in release 0.2.0, on real processes.

## How it showed

Commits to a stream went on while one of its merges was stuck. In the end no transaction could begin on any stream.

## Cause

Commits that are not merged keep their `transaction-bytes`, and one stream's could take all that the cluster has. The only bounds on them were 1 GiB of events and a million pieces in a container, which small commits do not reach in time.

## Fix

What waits for one stream may take no more than it leaves free for new transactions.

- Once a client's unmerged commits in a stream take that much, its further commits wait before their decision, at the containers that are behind (`state/unmerged.rs`).
- Those that wait have no timeout, and stay when their callers give up, so they could fill the same room, or `open-transactions`. Once they too take as much as is left, and the container's oldest merge is ten seconds old, a new one is aborted.
- Cuts of the stuck stream wait too, and took the rest. What cuts hold of their own room no longer counts against new transactions.

Two tries fell short. One guessed the room from the number of pieces, which missed transactions of many participants. The next could abort a commit that had been waiting, just as the merge came free.

## Tests

`commits_that_cannot_be_merged_leave_room_for_other_streams_transactions` was expected to fail, and now passes. `commits_that_pile_up_before_a_stuck_merge_leave_room_for_other_streams_transactions` is for the second rule. Both are in `sim/tests/pipeline/bystanders.rs`. `a_stuck_streams_commits_and_then_its_cuts_leave_room_for_other_transactions` failed without the third.

## Cost

A stuck stream takes about half as many commits before they wait. When `transaction-bytes` is nearly used up, a healthy stream's commits may wait for its earlier merges. No format changed.
