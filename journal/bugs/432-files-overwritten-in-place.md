# Bug 432: a log server does not notice that its files are overwritten in place

This bug is **open**, and has no test in `make test`. It loses acknowledged events if the mistake is made on every copy. An independent test of the ledger's durability found it, on real processes.

## How it showed

An old copy of each log server's folder was copied over it with `cp -a old/. folder`, in turn, while the server ran. `anabranch node wait` passed each time, though in the end no disk had the events.
After a restart, a read hung. If the files are replaced instead, each server stops, and nothing is lost.

## Cause

From reading: `require_in_place` in `platform/real_disk.rs`, the fix of bug 702, compares only a file's inode and length. Such a copy changes neither.
