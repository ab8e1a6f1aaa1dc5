# Bug 1392: a standby that was slow to list its location confirmed backups without their files

**Fixed for locations of up to 5,000 files. For larger ones it is bounded and reported, and [is not promised](../looking-for-damage.md).** [Bug 1033](1033-standby-confirms-before-it-lists.md) left it. Reading found the last three forms, and the simulator showed all four.

## How it showed

- With listings of half a second, backups were confirmed after their only object was lost.
- An outage drew one listing out, and the next was put off by nine times as long. That is nine hours after an outage of one.
- A standby that started gave up on its listing after 5 s, and built on an object that had long been lost.
- A location refused all listings of its objects. The standby warned, and confirmed backups for ever.

## Cause

Time alone decided when to list, and whether to wait. A backup said the same whether or not its files had been looked for.

## Fix

The number of files decides. Each backup waits for a listing of up to 5,000 files, however slow. Beyond that, the pause is at most 2 ms for each further file. A refused listing stops the standby, as it fails a single backup.
Each backup says when its files were last seen, in `files_checked`, and `backup_unchecked_seconds` has an alert.

**What is left.** A large location's backups between two listings can need a file that has just been lost. S3 lists about 10,000 names a second, and a standby adds at least one each second under load.
Holding backups back for each listing was rejected, by that arithmetic: a million files would put every disaster's loss at 100 s, to guard against a file's loss in those same seconds.

## Tests

`sim/tests/backups/slow_listings.rs` has one for each form, and all four failed before. Another checks what a large location's backups say.

## Cost

At a small location in S3, each backup takes up to six more requests, and begins that much later.
