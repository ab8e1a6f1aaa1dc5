# Bug 1153: unused objects stay behind an older one that is in use

An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

One small event in an open transaction kept 60 MB of expired events in storage. In a stream without retention, the objects of an aborted transaction stayed for good.

## Cause

The collector counted all of a stream's objects as in use, from the oldest that anything referred to.

## Fix

It now finds the *holes* among them too. A page of the index is known only by its oldest and newest objects, so a later page can span a hole. Holes are therefore logged before their objects go, and no owner or manifest expects those.
A page that was made while the transaction was open hid its objects too. So a container notes, in memory, the objects of each shadow that it drops, and the next round opens only the pages that span those.

Opening every page instead would need no record, but each takeover would read a stream's whole index before it could tell whether an object was missing.

## Tests

`an_aborted_transactions_objects_go_from_among_those_that_are_kept` and `an_open_transaction_keeps_no_expired_objects_but_its_own` both failed before, and so did `an_aborted_transactions_objects_go_though_a_page_of_the_index_spans_them`.

## Cost, and what is left

- The container's log has a new record and field, so this waits until the upgrade is finalised.
- An object stays if it has any event that is kept.
- An abort can cost reads of the pages that were made since its events were tiered.
- Pages that cannot be read are tried again in every round. `an_aborted_transactions_objects_go_once_the_page_that_spans_them_can_be_read_again` failed before that.
- **Open:** the released objects are known only in memory. If the container moves after a snapshot and before the next round, they stay until retention passes them. No test shows that.
- Past 128 holes in a stream's part of a container, a new one must have two objects, past 256 four, and so on. That bounds snapshots and manifests.
- No test yet fails if a page that could not be opened is taken to refer to nothing. `a_page_that_cannot_be_read_keeps_its_objects_when_a_transaction_among_them_is_aborted` was meant to, and passed with that rule broken.
