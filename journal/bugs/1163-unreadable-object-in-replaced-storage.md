# Bug 1163: replaced storage with an unreadable object is never accepted

A test that was written for [bug 1161](1161-unreadable-object-and-a-missing-one.md) found it, in the simulator.

## How it showed

Reads of one object hung. A copy that lacked another object took the storage's place under running hosts. Tiering did not resume when that object came.

## Cause

Each host checks every container's objects in replaced storage before it puts any, and that check could not end without the header.

## Fix

The check reads no header while the listing lacks anything. If a read then fails or hangs for ten seconds, while listings are answered, it goes by the listing.
After a read has hung, the host's checks read no more of that container's objects until the storage is replaced again.

## A fix that failed

An earlier try only went by the listing after ten seconds. It abandoned a hung read at each try, which probably used up the file store's 32 turns to read.

## Test

`replaced_storage_is_checked_though_an_object_cannot_be_read` was expected to fail, and passes.

## Cost

An object that is cut short within a sector may go unnoticed while another of its container cannot be read.
