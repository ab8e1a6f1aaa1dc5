# Bug 405: promoted copies of a location had one id

## How it showed

An independent test rehearsed a promotion on a copy. The real cluster then accepted the rehearsal's position, and its reader skipped 40 events.

## Cause

The id came from the backup's index, because it also named the folder of the objects.

## Fix

Every restore draws its cluster's id from the new registry. A promotion records its folder in the `Restoration`, which hosts read as they start.

## Tests

`promoted_copies_of_a_location_give_out_different_ids`. The simulator's promotions all have a folder that differs from their id now.

## Cost

One more read of the registry at a host's start. A promoted cluster's folder is not named for its id.
