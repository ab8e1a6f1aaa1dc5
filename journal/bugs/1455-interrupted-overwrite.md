# Bug 1455: a log server does not notice an overwrite that stops partway

This bug is **fixed**, since [a server reads its whole journal back](../looking-for-damage.md). The first fix, below, is gone. It lost acknowledged events if the mistake was made on every copy. An independent test of disks, drains and zones found it, on real processes.

## How it showed

As in [bug 432](432-files-overwritten-in-place.md), but each copy stopped partway through the journal file. No server stopped, `node wait` passed each time, and in the end no disk had the first events.

## Cause

A server read back only a file's latest writes, and a copy destroys the oldest first. No sample will do, since a copy can end anywhere.

## Fix

Between a server's own writes, a file must keep its time of modification (`platform/overwrites.rs`). The server reads that time before and after each write, and at each check.

## Test

`a_server_whose_journal_gets_old_contents_only_in_part_claims_no_copy_and_stops`, on a real process. [One older test](../changed-tests/overwrites.md) is stricter.

## Cost

Each write has two more calls of `fstat`, whose effect on speed has not been measured. `touch` on any of its files now stops a server, which loses nothing by that.

## What that fix left

An overwrite of the file in use goes unnoticed if it spares the latest writes, and comes wholly during the server's own writes or in the same tick of the clock.
The time cannot be read before the sync instead, since some file systems set it only then, and a server would never run on those. Reading back the whole file at each check would catch it, and was not tried.
`an_overwrite_of_an_early_part_during_a_write_of_its_own_is_noticed` was expected to fail, and now passes.
