# Bug 2180: librdkafka's producer hung in `send_offsets_to_transaction` after a host's restart

## How it showed

`test_confluent_kafka_copies_exactly_once_through_faults` failed once with `_TRANSPORT`, which aborts the transaction. That was only the end of it. With each call timed, three runs of 150 s under the same faults all had calls that took from 53 to 125 s.
librdkafka gives up at the first error after a minute.

## Cause

A listener dropped a dead host from its Metadata replies within 150 ms. librdkafka then discards its handle of that broker, but keeps it as the group's coordinator, and waits for it to connect.
Only a change in some other connection ends the wait, so a healthy cluster never does. This is [librdkafka's issue 5511](https://github.com/confluentinc/librdkafka/issues/5511). Kafka lists a crashed broker for about 9 s, which mostly hides it.

The first guess was a livelock with [the closing of old connections](2080-late-commit-after-a-thaw.md). The client's log showed that it sent nothing at all during the wait.

## Fix

A listener that has gone stays listed for a minute, and leads nothing. The producer fails to reach it, and asks for the next coordinator.
Only replies about named topics list it. Administrators' clients ask for none, and then call every broker that is listed.

## Test

`a_dead_broker_leads_nothing_but_stays_listed_beside_topics_for_a_minute`, and the test above. In three more runs of 150 s, no call took over 5.9 s. Those had a release build, and the earlier ones a debug build.

## What was left

[The final check](../final-check.md) still met the hang after every host had restarted at once. This file blamed a new listener's short list of brokers, and that was wrong.
With all its brokers down, librdkafka discards them by itself, before any Metadata reply. So listing departed brokers cures only the case in which some connection survives. [Bug 2649](2649-librdkafka-hangs-after-its-connections-break.md) has the rest.
