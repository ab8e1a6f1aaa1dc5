# 728: A bucket that denied deletions stopped the standby

**Fixed.** An independent test of the store's surroundings found it.

## How it showed

After a bucket's policy came to deny deletions, the standby took no further backup. By reading, any backup that saved its progress failed too.

## Cause

Both waited until their superseded indexes had been deleted.

## Fix

No backup waits for that. It is tried once, and whatever stays is on the next list. A standby does it in the background, with pauses of up to ten minutes after failures.

## Tests

`a_standby_goes_on_while_deletions_are_denied_and_deletes_once_they_are_allowed`. The test of slow links saves its progress with deletions denied.

## Cost

Indexes pile up, and each backup lists them all. So such a standby falls further behind by the hour, and warns of it.
