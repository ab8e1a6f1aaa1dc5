# Bug 2085: a reader can abort another client's Kafka transaction, if its id looks like one of Streams'

## How it shows

A client has a transaction open under the id `app-UUID-1`, and nobody owns the group `app`. Another, with only `read` to other streams, joins that group as thread 1 of a Streams process with that UUID, and leaves.
The first client's commit gets `PRODUCER_FENCED`. With another UUID it succeeds. A Streams application owns its group, so only other programs with such ids are exposed.

## Cause

`hooks::before_assignment` works out a transactional id from what a member joined with, and dooms it. `Held::doom` checks no owner.

## Fix

A member is stored with the client that it joined as. An id that it has only named is doomed only if that client may use it.
The group's owner would not do: an administrator may join anyone's group, with ids of its own.

## Test

`a_member_that_leaves_stops_only_a_transaction_of_its_own_client`
