# Bug 60: repair left ledgers short of copies though spares existed

## How it showed

With three racks of three servers, what a lost server had held stayed at two copies. So did what a server with a stuck disk lacked, though a fourth server was idle.

## Cause

Repair counted the rack of a dead holder as taken. It also counted any holder that answered a survey as one that it could fill.

## Fix

One rule chooses stand-ins: a closed ledger needs a usable server on a machine for each copy. A server is usable if it answers, is not draining, and either has the
entries or has not refused copies for all of `repair_after`. A server that fails to take copies is tried once in a round, so it does not hold up the repair of other ledgers.

## Tests

`what_a_lost_server_held_is_copied_to_another_in_its_rack` and `what_a_stuck_server_lacks_is_copied_to_a_spare`, in `cargo test -p anabranch-sim --test sim log_hazards::`.

## Cost

A holder that is only full or very slow for a while causes a further copy on a spare. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the change, and found nothing. Repair restored all copies after every round of the 1,000 seeds in [bug 1](01-believed-after-a-wait.md), which had spares and five copies, but no racks.
