# Bug 1368: `up` removed a host that had been added by hand

## How it showed

An independent review found it by reading. It was not reproduced.

## Cause

[Bug 1226's fix](1226-up-waits-for-absent-hosts.md) removed every host that this run had not started.

## Fix

It removes only hosts whose names a larger run would have given.

## Test

`only_hosts_that_up_has_named_are_surplus`.

## Cost

None.
