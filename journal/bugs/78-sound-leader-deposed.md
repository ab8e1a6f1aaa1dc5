# Bug 78: a sound leader was deposed when a host came back from an outage

## How it showed

`SEED=19 cargo test --workspace --test sim a_host_that_flaps` failed, one seed in the 30 that were tried. The leader was replaced as the flapping host came back.
The new leader did not know that host's history and gave it load again, so writers stalled twice more. Nothing was lost.

## Cause

A host that had been cut off from everyone reached the standbys a moment before it reached the leader. Its first report said that the leader had long not answered, and the standbys took that for a broken link to the leader.

## Fix

A standby acts on such a report only once it has stood for two patiences, 1.6 s by default. A leader that has no owner for some container is judged as before.

## Tests

`cargo test --workspace --test sim the_leader_stays_when_a_host_that_was_cut_off` failed at all three of its seeds before the fix.

## Cost

A leader that really is cut off from a minority of the hosts is replaced about 1.6 s later.

## What failed on the way

One patience was too short, since the host's connection to the leader came back later than that.

## Attempt to break it

An independent review only read the change, and found nothing. The wait starts afresh at any report that does not show the cut, so by this rule a link that is never down for two patiences deposes no leader.
The rules for a silent or slow leader, and for one that lacks an owner, are as they were.
