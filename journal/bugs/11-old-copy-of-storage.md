# Bug 11: moving the storage as the runbook says loses what was tiered after the copy

## How it showed

The folder was copied, and hosts were restarted on the copy one by one. Each took it. All that had been tiered since the copy was only in the old place.

## Cause

The badge never changed, so a copy of any age had it. The runbook did not say to stop the hosts.

## Fix

The runbook has a section "Moving the storage", which stops every host before the last copy.

The badge now has a generation. Soon after objects have been put, a host puts a new badge beside the last, and then names it in the registry. A host that starts on storage with neither that badge nor a later one stops, before it has put anything there.
A running host follows the registry, so it also refuses an old copy that is swapped in under it, or the original once another host has gone on in a copy. No put waits for the registry.

It is a guard against a slip, and has limits. A copy passes until the next renewal, which takes about 2 s, and up to a second for each host if only one of them is putting. There is none while the registry or one of the file stores is down. A copy that has the badge but is unfinished passes too.
In those cases the missing objects are still in the other place, and the runbook says how to bring the two together.

## Tests

- `moving_the_storage_as_the_runbook_says_loses_nothing`, in `cargo test -p anabranch-cli --test operators storage::`, unchanged.
- `cargo test -p anabranch-host --lib badge`: an old copy, a fresh one, two copies in use at once, a host that hears of no renewal, and a registry that has gone back.

## Cost

While objects are being put, the cluster makes about one registry write every 2 s, with a small put, a listing and a deletion in each place. Each host reads that record once. Sixteen badges are kept in each place.
A rolling restart onto a copy is refused once anything has been tiered. The registry's format changed (`Badge`), and so did the badges' names.

## What failed on the way

Nothing.

## Attempt to break it

Not yet made.
