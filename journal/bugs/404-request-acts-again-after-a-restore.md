# Bug 404: an old request's id acted again after a restore

## How it showed

An independent test repeated a deletion, under its old request id, at a restored cluster. That deleted a newer stream of the same name.

## Cause

Request numbers are made from the leader's epoch, which begins again in a new cluster.

## Fix

A restored cluster adds a random base of at least 2^60 to its numbers, and counts all below that as forgotten. An id of another restored cluster is either below the base or has not been issued, but for a chance of one in 2^21 for each leader.

## Tests

`a_request_of_the_original_does_nothing_in_a_restored_cluster`.

## Cost

A field in the controller's snapshots.
