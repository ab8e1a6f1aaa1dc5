# Bug 1163: replaced storage with an unreadable object is never accepted

A test that was written for [bug 1161](1161-unreadable-object-and-a-missing-one.md) found it, in the simulator.

## How it showed

Reads of one object hung. A copy that lacked another object took the storage's place under running hosts. Tiering did not resume when that object came.

## Cause

From reading: each host checks every container's objects in replaced storage before it puts any, and that check cannot end without the header. There may be a second cause.

## A fix that failed

The check went by the listing after ten seconds without an answer. The test still failed, and why is not known. It also abandoned a hung read at each try, which may use up the storage's threads.

## Test

`replaced_storage_is_checked_though_an_object_cannot_be_read` is expected to fail.
