# Bug 1243: a drain that was given up can take effect after `undrain --direct`

This bug is **open**. It was found while fixing bug 1242, and shown in the simulator. It loses nothing, since the drain is still refused if it would leave no quorum.

## How it shows

No copy of a drain reaches the controller, and its sender gives up with an unknown outcome. The operator runs `node undrain --direct`. A delayed copy then arrives, and the server is drained.

## Cause

Requests are ordered by the ids that the leader issues. A direct undrain has none, so the leader cannot tell whether a drain that it sees for the first time began before it.

## What a fix needs

The drain could carry the revision of the record as its sender first read it, which takes a new call. That has not been tried.
Until then, an ordinary `node undrain` once a controller leads overrules every earlier drain.

## Test

`a_drain_that_was_given_up_and_first_arrives_after_a_direct_undrain_does_nothing` is expected to fail.
