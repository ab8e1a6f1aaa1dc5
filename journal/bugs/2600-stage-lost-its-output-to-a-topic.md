# Bug 2600: a stage lost nearly all its output to a topic

Found by an independent test.

## How it showed

A stage with default settings committed 1,000 writes to a topic. A native reader and a Kafka consumer each got one, and nothing was logged. Dead letters went the same way.

## Cause

A topic's events are batches of Kafka's records, so a native event must be *placed* first: made into a batch, under its partition's routing key.
`Transaction::append` did that. `Transaction::try_append`, the quick way that a worker takes for each later write, did not. Both took a plain `Event`, so nothing told them apart. Readers passed over what was no batch, in silence.

## Fix

Shadows and writers take only a `Placed` event, which only `StreamKind::place` can make. The kind is an enum, where it was an `Option` of a number of partitions. A plain stream's event is borrowed, so the quick way gains one comparison.

## Tests

`all_that_a_stage_writes_is_read` and `all_dead_letters_are_read`, in `testing/sim/tests/kafka/ways.rs`.
