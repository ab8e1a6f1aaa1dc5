# Bug 64: An open status page spent the administrator's reserve, so a deletion hung

## How it showed

In a secure cluster with a full log, the status page was open for ten minutes. An administrator's deletion was then never answered.

## Cause

The page and the metrics list streams, groups and transactions as a node. Each listing waits for an entry, and might use the same half of the reserve as a deletion.

## Fix

Listings have a layer of their own, `Urgency::Listing`, which ends at three eighths of the reserve. A deletion may still use half, and does not wait behind a listing that has found no room.
`status` waits for no entry, and is given no reserve. Listings that pile up on a full log are dropped when nodes' calls meet their limit on `waiting-call-bytes`.

## Tests

`an_administrator_can_delete_a_stream_on_a_full_log_though_the_status_page_has_been_open`.

## Cost

The log servers' protocol changed: `Urgency` has one more value. While the controller's log is full, the page and the metrics show nodes and containers, but no streams, groups or transactions.
They ask for the status first and the listings afterwards, which takes one more round trip.

## What failed on the way

Giving a node's listings no reserve at all would also refuse an operator who has a certificate and no token, which `an_administrator_who_keeps_listing_on_a_full_log_leaves_room_to_recover` relies on.

## Attempt to break it

An independent review showed that the page still used up the layer for listings, so that an administrator could no longer find out what to delete.
The page and the metrics now list nothing while the status shows that the controller's log is full.
`an_administrator_can_list_streams_on_a_full_log_though_the_status_page_has_been_open` runs the page's own code in the simulator, and failed before that.
