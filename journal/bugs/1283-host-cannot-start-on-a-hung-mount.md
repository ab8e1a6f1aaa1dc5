# Bug 1283: a host cannot start while its storage's mount hangs or fails

An independent test of what surrounds a cluster found it in release 0.2.0, on real processes.

## How it showed

Hosts that were restarted during the outage hung or exited before they listened. No write was taken, though the logs had room.

## Cause

A host created, resolved and synced the folder on its main thread, before anything else.

## Fix

The first call that finds the folder sound now does that, on one of the folder's threads. A host tries for 2 s as it starts, and exits only if the path is a mistake: it is a file, or cannot be created for lack of rights or on a read-only disk. After a timeout or any other error it warns and goes on. The storage's badge still keeps objects out of a bare mount point.

## Tests

`a_folder_that_fails_at_the_start_is_used_once_it_is_back`, and `a_path_that_cannot_be_a_folder_is_no_outage` as its control.

## Cost

A start on a hung mount takes 2 s longer than usual.
