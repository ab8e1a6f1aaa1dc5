# Bug 119: a log server that first starts late cannot join while another is lost

It lost nothing. A fix of [bug 73](73-no-witness.md) caused it, and listed the wait as a cost. But it made a fault test fail.

## How it showed

An independent review ran 7,500 new seeds of the simulator's `ledger` scenario. Seeds 7310073, 7310931 and 7310983 made no progress after the storm, at df09d72e and with that commit undone. `make soak` is likely to meet such seeds.
In each, a log server that had not finished its first start was waiting to join, for a server that stayed down.

## Cause

A new server joined only once a quorum of the others had made a mark, unless it began to start before any log did. A restart during its first start could lose that exception.
With three servers, one of them lost, two ran and still no ledger could be opened.

## Fix

The marks are there to stop a takeover on a registry from before the new server came. It is enough that the servers which made none are fewer than a quorum, since then no ledger has a quorum of members that would accept that registry.
So a server now joins in that case too, and a takeover without a witness waits until a quorum of its ledger's members answers. One of two servers is enough to let a third in, and the exception is gone.

A server makes the mark as soon as it is asked, where it took up to a second, and the new one no longer waits for answers that it does not need.

## Tests

In `cargo test -p anabranch-sim --test sim log_hazards::`:

- `a_log_goes_on_with_two_of_three_servers_though_one_of_them_first_starts_late` is no longer expected to fail, and is otherwise unchanged.
- `a_takeover_does_not_go_on_from_a_stale_registry_with_one_of_two_members_and_a_new_server` holds the takeover's half of the rule.

The whole fix shifts the simulator's draws. So the three seeds were also run on the old code with only the new condition for joining. Each failed without it, and passed with it.

## Cost

A ledger that was opened on fewer servers than it has copies could be taken over with fewer than a quorum of its members, if those had not restarted. That now takes a witness, or the others must be declared lost.

## Attempt to break it

[A review](../review-log.md) ran joins under faults with three and five copies, and found no stall. It saw the second test fail with its rule broken.
It found that a mark need not have been on a disk: see [bug 139](139-deposed-owner-after-a-restore.md).

## On real processes

The audit's `scenarios late-log-server --security off --seed 44113` stalled without the fix, and passed with it.
