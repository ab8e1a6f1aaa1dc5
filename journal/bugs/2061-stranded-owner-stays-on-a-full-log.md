# Bug 2061: on a full log, the routes keep naming a stranded owner

It was found by reading, has not been run, and would have lost nothing.

## How it would show

1. The controller's log is full, and a host falls silent.
2. No successor has replayed its container's log within 5 s. So the container moves unproven, and the silent host stays in the routes as a [stranded owner](1980-owner-with-a-quorum-leaves-the-routes.md).
3. The new owner serves. But clients, relays and pulls are still sent to the silent host, so that container cannot be read until the controller's log has room.

## Cause

`Leader::may_place` lets a change into a full log only while `needs_a_move` holds. The change that clears a stranded owner is due only once the new owner serves, which is when that stops holding. So it is dropped.

## Fix

A container with a stranded owner counts as needing a move, and the record that ends that may use the log's reserve, as in [bug 2100](2100-returned-owner-gets-no-orders.md). A unit test checks the first. No test has a full log, so the second was only read.
