# 724: An idle stream stopped all backups while long-term storage was down

**Fixed.** An independent test of backups found it.

## How it showed

Long-term storage was down, and the hosts had restarted. The cluster confirmed new events, but no backup completed. By reading, an end that was damaged passed without any comparison.

## Cause

The fix of bug 511 read the end of each idle segment, and waited for as long as that took.

## Fix

If an end is damaged, or is not read within 2 s, the segment's latest event time stands in for it. The owner has that in memory. If it differs from the backup's, the backup waits or fails.
A segment that has grown has a later time anyway, so it passes only if this run has compared it under an earlier owner.

Passing over every end that cannot be read would have brought bug 511 back.

## Tests

`backups_go_on_without_long_term_storage_if_the_location_has_all_that_is_there` and `an_end_that_the_cluster_cannot_read_passes_only_if_its_time_is_the_backups`

## Cost

In such an outage, the first backup after a takeover takes 2 s longer, and its evidence is weaker than bytes.
A run that begins in the outage still waits for a segment that has grown, if its earlier end is only in long-term storage. So did 0.2.0.
