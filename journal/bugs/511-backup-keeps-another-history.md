# 511: A backup kept another history's events

**Fixed.** An independent test of lost zones found it.

## How it showed

A cluster was put back to a snapshot, and took other events of just the same length. The next backup copied nothing, and its restore had 30 abandoned events in place of 30 acknowledged ones.

## Cause

A segment's last bytes were compared with the backup's only as part of reading new ones.

## Fix

A host now takes an empty range as a request only to compare. A run asks that of every unsealed segment that has not grown, and of each copy's newest one with events. A host of 0.2.0 cannot answer, and is passed over.
Only the ends are compared, as before.

## Tests

`a_backup_is_refused_if_the_cluster_has_other_events_of_the_same_length`

## Cost

One small read for each idle segment, once for each run and owner.
