# 506: A standby that was killed kept no backup of that hour

**Fixed.** An independent test of backups found it. It is what was left of bug 361.

## How it showed

A standby was killed while it wrote the first index of an hour to a folder. It later deleted all 25 backups of that hour.

## Cause

The half-written file is listed under the index's name, so it counted as the hour's first backup.

## Fix

Only a run's last index can be half-written, so that one never counts as the hour's only backup.

## Tests

`the_last_index_of_a_run_is_never_the_only_one_that_is_kept_of_its_hour`

## Cost

A restart may leave one more backup until `--keep-for` is over.
