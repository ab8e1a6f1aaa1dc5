# Bug 1301: a writer that has missed a scale needs a controller

An independent test of commits found it in release 0.2.0, on real processes.

## How it showed

A stream was merged while a writer was idle, and then the controllers stopped. Its next write waited until one was back, while another client's were acknowledged.

## Cause

After a seal, a writer asked for the later map, which only the leader has. A named writer also asked it for the stream's history.

## Fix

Each sealed segment's container knows its successors. A writer that has waited 5 to 7.5 s for the leader now *traces* the map from those, with a new call, `GetSeals`. It uses a successor only once all its predecessors are durably sealed.
A traced map has no epoch of its own, so transactions and readers never get one.

A named writer can so store events in a segment that is not published yet. An opening that finds a segment of the published map sealed therefore goes on to the next map, or it could miss the highest stored number.

The other option was to have hosts keep every stream's map. The leader would have had to send each to every host, at every scale.

## Tests

In `pipeline no_controller`: `a_writer_follows_the_scales_that_it_has_missed_without_a_controller`, `a_named_writer_goes_on_and_is_opened_again_without_a_controller`, `an_opening_finds_numbers_that_were_stored_in_segments_not_yet_published` and `no_event_is_lost_or_repeated_when_a_merge_is_left_unpublished`.

## Cost

A trace is a call to each of the stream's containers, for each scale that was missed. It is repeated ever more seldom if it finds nothing. A named writer that is opened during a scale waits for that scale. [Some appends still wait](1303-some-appends-need-a-controller.md).
