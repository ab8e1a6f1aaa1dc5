# 730: A repeated restore left a deleted stream out of its cut

**Fixed.** An independent test of backups found it.

## How it showed

A restored cluster deleted a stream. `source_cut` then lacked it, so its lost events could not be read from the old cluster.

## Cause

The cut was put together from the streams that existed when the command ran.

## Fix

A restore keeps its cut in a file in the new cluster's folder of long-term storage.

## Tests

`a_restore_that_is_run_again_gives_the_same_cut_though_a_stream_has_been_deleted`

## Cost

One small file. A cluster that 0.2.0 restored has none, and is asked as before.
