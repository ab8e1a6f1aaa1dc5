# Bug 90: one client could use up a stream's cuts, or another client's quotas

## How it showed

By reading, after an independent review had listed the first and the last as not tried.

- A client that could only read kept 4,096 cuts of a stream under way, and everyone else's cuts of it were told to try again.
- One cut of two streams, of which one had a stuck container, stopped the other's retention for as long as it waited.
- A second administrator of a stream could fill the `members` and `metadata-bytes` of a group's owner. That stopped the owner's workers and scales on streams to which the second had no right.

## Cause

A stream had one count of cuts for all clients. All that is in a group is charged to its owner, whoever asks for it.

## Fix

Cuts under way are counted for each client, and retention waits only for those of the stream's owner. Their bytes are bounded as before.
What another client adds to a group may take its owner only to half of a limit.

## Tests

In `cargo test -p anabranch-controller --lib`: `one_readers_cuts_keep_no_other_client_from_cutting_the_stream`, `a_readers_cut_that_waits_for_another_stream_does_not_hold_up_retention`,
and the two whose names end in `leave_a_groups_owner_half_of_its_quota`.

## Cost

The controller's log changed. Once a group's owner holds half of a limit, another client's workers cannot join it, and their commits that add places to its position are aborted. Raise the quota, or give those workers the owner's client name.

Two clients together can still take all of the cuts' share of `transaction-bytes`, after which each client has one cut of a stream at a time.

## What failed on the way

Nothing.

## Attempt to break it

An independent review undid the fix, and all four tests failed.

It then had two readers take all of the cuts' share of `transaction-bytes`. The stream had one cut at a time from then on, and theirs counted, so a third client could not cut it at all.
Now each client has one at a time. `two_readers_that_take_all_the_room_for_cuts_keep_no_other_client_from_cutting_the_stream` failed before that.
