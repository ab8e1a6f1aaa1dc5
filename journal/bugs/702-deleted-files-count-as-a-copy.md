# Bug 702: a running log server whose files were deleted still counts as a copy

This bug is **fixed**. It lost acknowledged events. An independent test of log disks found it, on real processes.

## How it showed

Three running log servers' folders were wiped in turn. `anabranch node wait` said "whole" each time, and a restart lost every log.

## Cause

A server keeps its files open, and an open file can be written, synced and read after it has been deleted. Nothing asked whether it was still in the folder.

## Fix

The disk remembers each file that it has opened, and checks that its path still leads to that file, at no less than its length (`platform/real_disk.rs`). That also covers a folder that is moved or mounted over, and a file that is replaced or cut short.
A server checks every second, and stops if that fails, so the logs are repaired as for any lost disk.
It also checks before it answers a count of copies, so `node wait`, a drain and a removal cannot pass within that second.

A check after every write was rejected. A file can as well be deleted just after the acknowledgement, so it would add no safety.

## Test

`a_server_whose_files_are_taken_from_under_it_claims_no_copy_and_stops` has five such faults, on a real process.

## Cost

Each check is one `stat` for each file, on a thread of its own. A count of copies now waits for the folder's metadata. The protocol has one more field, which release 0.2.0 goes without.
