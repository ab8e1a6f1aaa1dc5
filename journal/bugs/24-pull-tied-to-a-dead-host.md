# Bug 24: a pull stays tied to a dead third host

## How it showed

A pull failed once, and went through a third host. That host was then lost, and the cluster had no other. The pull called it for ever, so an acknowledged commit was never readable.

## Cause

The way was switched with `relay.xor(third_host)`, which keeps the relay when there is no third host any more.

## Fix

After a failure through a relay, the next try is always direct. Two other ways that the loop never tried are tried now:

- Any host that relays can be the third host. It used to need a container of its own.
- A call holds 512 pieces, oldest first. If that many of a stream's pieces were unreadable, its later pieces for other segments were never asked for. Now a stream's next turn begins after the pieces that got no further.

The host's other retry loops were read for the same fault. Uploads, the search for the badge, a successor's replay and following the leader each have only one way, and look it up afresh at each try.

## Tests

`cargo test -p anabranch-sim --test sim pull_relays`:
`a_pull_goes_on_after_an_outage_of_storage_in_which_an_uninvolved_host_has_failed`, `a_pull_goes_on_when_only_its_own_host_is_left` and `a_pull_goes_on_behind_more_unreadable_pieces_than_one_call_holds`.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the choice of ways and of pieces, and ran the tests again. It found no state from which the direct way, or some piece, is never tried. It ran no new attack.

A later review committed across a scale while every object was empty, cut in half or overwritten, on 10 seeds. Hosts restarted and were cut from each other, one was lost for good, and the objects were then put back. Pulls went through third hosts in every run, and every commit was merged whole.
