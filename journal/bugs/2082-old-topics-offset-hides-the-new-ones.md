# Bug 2082: a transaction's offset for a deleted topic removes the group's offset for the new one

It is open, and was shown on real processes, in two tries of two.

## How it shows

A Kafka transaction sends offset 7 for a topic. The topic is deleted and made again, and the group commits offset 2 for the new one, which is confirmed. The transaction then commits, and the group has no offset.
Its consumers go where `auto.offset.reset` says, which by default skips records.

## Cause

An offset's row is kept under the topic's name, and holds the topic's id. The transaction's row is merged last, so it replaces the other. A fetch then leaves it out, since its topic is gone.

## A possible fix

Abort a transaction that has sent offsets of a deleted topic, as one that has written to it is aborted. Or put the topic's id in the row's key.
Passing over the row when it is applied is not enough, since compaction keeps the last.

## Reproduction

`meetings.py` in [kafka-tests.patch](../unfinished/README.md).
