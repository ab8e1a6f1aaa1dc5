# Bug 547: one failed read hides a sound copy

An independent test of log disks found it, on real processes.

## How it showed

One read failed on each holder of an entry, and the takeover hung until a log server restarted.

## Cause

The reader took an error from the disk for damage, and dropped the entries from its index.

## Fix

The reply stops short, and the entry is still held. It is dropped only if it fails again a minute later, with no good read between. Bytes that fail their checksum are dropped at once, as before.

## Tests

`an_entry_that_cannot_be_read_is_held_until_the_failure_has_lasted`, and the mutant `a-failed-read-is-damage`.

## Cost

A bad sector counts as a copy until it is read again, a minute or more later.
