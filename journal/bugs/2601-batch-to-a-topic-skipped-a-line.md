# Bug 2601: an HTTP batch to a topic was stored without its largest line

Found by an independent test. A line of 8 MiB passed the checks, and was refused only when it was made a record. The loop then went on to the next line.

A batch is now checked against its stream by `Stream::require_fits` before any of it is written, and writing stops at the first refusal. A dead letter uses the same check before it takes its added headers. The test is `a_batch_with_the_largest_event_is_stored_whole_or_refused_whole`.
