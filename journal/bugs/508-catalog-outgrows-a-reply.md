# 508: Backups stopped for good once the catalog passed 24 MB

**Fixed.** An independent test of backups found it.

## How it showed

With 24 streams of 256 segments under retention, a standby exited after 20 minutes, and no other backup could be taken. About 420 days of daily scales did the same.

## Cause

The catalog went in one reply, though the controller may hold four times as much. So did the restored controller's seed.

## Fix

Both are fetched in parts. Thinning retention's milestones would not have helped a long history of scales.

## Tests

`a_catalog_that_needs_many_replies_is_backed_up_and_restored` uses parts of 64 bytes. No test in `make test` has a seed of several parts.

## Cost

Three new calls. The leader keeps up to four catalogs until they are fetched. The old limit holds while any node runs 0.2.0. The catalog is still encoded and written whole for each backup.
