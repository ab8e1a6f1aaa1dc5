# Bug 2085: a reader can abort another client's Kafka transaction, if its id looks like one of Streams'

It is open, and was shown on real processes. The producer is told, so nothing is lost.

## How it shows

A client has a transaction open under the id `app-UUID-1`, and nobody owns the group `app`. Another, with only `read` to other streams, joins that group as thread 1 of a Streams process with that UUID, and leaves.
The first client's commit gets `PRODUCER_FENCED`. With another UUID it succeeds. A Streams application owns its group, so only other programs with such ids are exposed.

## Cause

`hooks::before_assignment` works out a transactional id from what a member joined with, and dooms it. `Held::doom` checks no owner.

## A possible fix

Send the group's owner with the call, and doom only an id that it may use.

## Reproduction

`doom.py` in [kafka-tests.patch](../unfinished/README.md).
