# Bug 2082: a transaction's offset for a deleted topic removes the group's offset for the new one

## How it shows

A Kafka transaction sends offset 7 for a topic. The topic is deleted and made again, and the group commits offset 2 for the new one, which is confirmed. The transaction then commits, and the group has no offset.
Its consumers go where `auto.offset.reset` says, which by default skips records.

## Cause

An offset's row is kept under the topic's name, and holds the topic's id. The transaction's row is merged last, so it replaces the other. A fetch then leaves it out, since its topic is gone.

The coordinator's view of a topic could also be 100 ms old, or older without a controller. A commit for the new topic was then stored for the old one, and a fetch gave the old topic's offset.

## Fix

The topic's id is part of the row's key, and a commit deletes the rows of earlier topics. Every commit and fetch of offsets [asks the controller first](../kafka-offsets.md).

## Tests

`a_transactions_offset_for_a_deleted_topic_leaves_the_new_topics_alone` and `a_coordinator_never_takes_a_topic_that_has_just_been_made_again_for_the_old_one`
