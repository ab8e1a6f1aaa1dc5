# Bug 2083: librdkafka's producers get a fatal error when their topic is made again

## How it shows

An idempotent or a transactional producer has written to a topic, which is then deleted and made again. Its next write or commit fails for good, even 5 s later and with no transaction open in between.
Four tries of four ended so, with `OUT_OF_ORDER_SEQUENCE_NUMBER` twice, `UNKNOWN_PRODUCER_ID` once, and once `INVALID_TXN_STATE` and then a fence. Java's producer was not tried.

## Cause

These come from reading.

- The producer's sequence numbers go on, and the new topic wants them to start at 0.
- `Cached::recent` gives a view of any age. So a listener's first answer for the new topic is `UNKNOWN_TOPIC_OR_PARTITION`, as was seen after 5 s.
- `FailedBatches` takes the retry of that batch for one behind it, and calls it out of order.

## Fix

- A transactional id's sequence numbers are kept under the topic's name, as its producer keeps them.
- A listener drops its view of a topic as soon as a partition's reader finds it deleted. A partition that is not being read is probed before it is added to a transaction.
- Only a failed batch with sequence 0 makes those behind it out of order. An idempotent producer is therefore told that it is unknown, and begins a new epoch.

## Tests

Those of producers in `testing/sim/tests/kafka/made_again.rs`, and `test_quick_producers_go_on_when_their_topic_is_made_again`
