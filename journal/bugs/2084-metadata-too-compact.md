# Bug 2084: librdkafka could not parse the metadata of topics with short names

## How it showed

With five topics of one partition and two-letter names, confluent-kafka's `list_topics` failed with "Bad message format".

## Cause

librdkafka parses a reply into a buffer of four times its size. Ours has one replica for each partition and no topic ids, and was too compact for that.

## Fix

Each topic has a tagged field of 24 bytes, which clients skip.

## Test

It was checked once, with 99 topics and several lengths of name. `make test` has no test of it.
