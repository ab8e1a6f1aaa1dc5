# Bug 1282: a hung mount takes all of a host's threads

An independent test of what surrounds a cluster found it in release 0.2.0, on real processes.

## How it showed

After the storage folder's mount had hung for 33 minutes, no host could reach a restarted log server, and writes stopped.

## Cause

Each probe of the storage was given up after 2 s, but its thread stayed blocked. In time those were all 512 of tokio's pool, which lookups of names needed too.

## Fix

A folder may have 128 threads, and a call counts until it has really returned. Its gets and puts no longer go through `object_store`, which starts work on that pool where it cannot be counted. Lookups have [threads of their own](1280-lost-name-server-stops-failover.md).

## Test

`calls_that_hang_leave_threads_for_other_work`, in which a named pipe stands for the mount.

## Cost

Calls past 128 wait their turn. So 128 calls that hang on one file hold up the rest of the folder, where that took 512.
