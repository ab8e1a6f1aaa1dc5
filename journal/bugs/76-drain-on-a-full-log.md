# Bug 76: A drain was never answered on a full log

## How it showed

In the simulator, in a secure cluster whose log was full, an administrator's drain of a host had no answer in ten minutes. An independent review of [bug 23](23-reserve.md) found it.

## Cause

An administrator's call is given the reserve as it is handled. A change to a node first reads the registry, and only afterwards waits for an entry in the log. That entry was given no reserve.

## Fix

It is now. A full log no longer turns the change away either. The polls with which a drain is followed count as listings, so a drain that cannot end leaves room for a deletion.
A cluster without security has no administrator, so there a drain still waits for room.

## Tests

`an_administrator_can_drain_a_host_on_a_full_log`, in `control`.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read the change, and found nothing. The entry gets an administrator's share of the reserve, and only with security. Polls get the smaller share of listings.

A second review drained and undrained hosts again and again on a full log of 2 MB, with and without restarts of the controllers. The first seven to nine drains ended, and then their polls had used up the listings' share, as designed.
An undrain was still answered. But after a change of leader, a deletion was not. That is [bug 101](101-deletion-after-a-change-of-leader.md).
