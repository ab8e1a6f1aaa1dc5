# Bug 432: a log server does not notice that its files are overwritten in place

This bug is **fixed**. It lost acknowledged events if the mistake was made on every copy. An independent test of the ledger's durability found it, on real processes.

## How it showed

An old copy of each log server's folder was copied over it with `cp -a old/. folder`, in turn, while the server ran. `anabranch node wait` passed each time, though in the end no disk had the events.
After a restart, a read hung. If the files are replaced instead, each server stops, and nothing is lost.

## Cause

`require_in_place` in `platform/real_disk.rs`, the fix of bug 702, compared only a file's inode and length. Such a copy changes neither.

## Fix

The disk keeps the first 32 bytes of three writes to each file: the last before the previous check, the first after it, and the latest (`platform/overwrites.rs`).
A check reads those back if the file has been written or its time of modification has changed. A file that this process has never written must keep its time.

The time alone would not do, since the server's next write changes it again. Nor would the latest write alone, which may have come after the copy.

## Test

`a_server_whose_files_get_old_contents_claims_no_copy_and_stops`, on a real process, with and without a restart before the copy and a write after it.

## Cost

A busy server reads a few blocks a second. A server also stops if `touch` changes the time of a journal file that it has not written since its start. It loses nothing by that.
This missed a copy that was interrupted, or was both made and put back between two checks: see [bug 1455](1455-interrupted-overwrite.md).
