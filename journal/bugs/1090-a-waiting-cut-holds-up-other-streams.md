# Bug 1090: a cut or a commit that waits for one stream holds up others

Independent tests of commits and of backups, and a review of the design, found the first two forms in release 0.2.0, on real processes. The other two were found while fixing those.

## How it showed

A cut named a healthy stream and one with a stuck merge or an absent container, as every backup's cut then does. Its caller gave up. For as long as the fault lasted:

1. the healthy stream's retention stopped;
2. its emptied segments were not forgotten, so its scales were refused in the end;
3. after enough such cuts, as from a script that tries again, it could not be cut or read to its end;
4. a commit that waited for the stuck stream kept every stream's segments from being forgotten.

## Cause

A cut stays until all its streams are measured, and a complete transaction until it is decided. Rules that waited for one of these did not ask what it was waiting for.

## Fix

Nothing waits for work that may be waiting for another stream.

1. Retention gives way only to a cut of its own stream alone.
2. Segments are forgotten whatever cuts are under way. A cut whose segments have expired meanwhile fails as not applied, so its caller takes another.
3. Beyond cuts' share, a cut is refused only for an earlier one whose streams are all among its own, or if it has several streams and cuts' own room is full.
4. A transaction that has all its receipts holds only the streams that those name.

## Tests

The first four tests of `controller/src/state/tests/bystanders.rs` failed before, one for each form. `other_streams_outlast_a_stuck_merge` failed at the third in a whole simulated cluster.

## Cost

Beyond their share, admitting a cut goes through all that are under way. No format changed.
