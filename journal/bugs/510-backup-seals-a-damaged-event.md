# 510: A backup saved an event that was damaged on its way

**Fixed.** An independent test of backups found it.

## How it showed

One bit flipped between a host and the backup, without TLS. `verify` called the backup whole, and the restored stream gave none of its 2,000 events.

## Cause

A reply's body has no checksum, and the backup checked only its length before it sealed the bytes under checksums of its own.

## Fix

Each event is checked as it is copied. A reply that this does not vouch for is fetched again, and counts only if both are the same. That covers pages of writers' numbers, and lets the markers of lost events through.
An event that is damaged in the cluster itself is thus still saved as it is, since refusing it would end all backups.

## Tests

`a_flipped_bit_anywhere_in_a_reply_is_noticed` tests the check. No test in `make test` flips a bit on a real connection.

## Cost

A checksum of each event, and a second read of pages of numbers.
