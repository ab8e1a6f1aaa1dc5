# Bug 2320: a sink stored an event that had been skipped

## How it showed

In an independent test, a skip succeeded, and three seconds later the sink stored the event.

## Cause

The sink had read the event before the skip. It filtered its batch by the list of its old share, though it had been told of its eviction.

## Fix

A sink that knows of its eviction gives no events, and reads them again once it has rejoined. An event that `advance` gave out earlier can still be stored, since only the database can refuse that. The manual says so.

## Test

`a_sink_passes_over_an_event_that_was_skipped_after_it_had_been_read`
