# 726: Backups and restores failed over a slow link, and with long listings

**Fixed.** Independent tests of backups and of the store's surroundings found it.

## How it showed

Over a sound link of 3 MB/s, a backup of 300 MB stored no object, and a restore of 200 MB gave up. With 420,000 objects, `restore`, `verify` and `prune` gave up after 60 s, though S3 had answered every request.

## Cause

Up to 256 MiB were on their way at once, so all requests met their time limit together. A whole listing had the time that was meant for one silent call.

## Fix

The bytes that are being sent, and the size of each read, grow while calls take under 8 s, and shrink otherwise. A listing goes by pages, and each has its own time and retries.
A call that is still too slow gets up to five more tries with longer limits, if the storage answers a small request. Larger constants would only have moved the failures.

## Tests

`a_backup_is_taken_verified_and_pruned_over_a_slow_link_with_little_sent_twice`, `a_link_that_carries_nothing_is_given_up_on_in_time` and `a_listing_can_be_taken_one_request_at_a_time`

## Cost

A command takes up to nine round trips to reach its full speed. Storage that answers listings and never ends a put is given up on much later than `--wait` says.
