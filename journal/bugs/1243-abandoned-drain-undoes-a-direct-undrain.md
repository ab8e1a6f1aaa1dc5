# Bug 1243: a drain that was given up can take effect after `undrain --direct`

It was found while fixing bug 1242, and shown in the simulator. It loses nothing, since the drain is still refused if it would leave no quorum.

## How it shows

No copy of a drain reaches the controller, and its sender gives up with an unknown outcome. The operator runs `node undrain --direct`. A delayed copy then arrives, and the server is drained.

## Cause

Requests are ordered by the ids that the leader issues. A direct undrain has none, so the leader cannot tell whether a drain that it sees for the first time began before it.

## Fix

With each request id, the sender of a log server's drain reads the revision of that server's record. No copy sets the flag once the record has another. A sender that is still waiting takes a new id, as it does when any other change comes first.
That replaces the revision which the controller logged for bug 1242.

A drain that passes through a node or client of 0.2.0 had no revision, and kept this bug. [Release 0.4.0](../upgrade-with-a-stop.md) refuses those nodes and clients, and takes any drain without a revision for stale.

## Test

`a_drain_that_was_given_up_and_first_arrives_after_a_direct_undrain_does_nothing` has lost its mark.

## Cost

A new call and a new field. A log server's drain takes one more round trip.
