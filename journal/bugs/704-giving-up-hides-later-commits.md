# Bug 704: giving up a piece hides the commits that waited behind it

An independent test of the operator's tools found it in release 0.2.0, on real processes.

## How it showed

After `txn give-up`, no reader got the 100 commits that were acknowledged while the piece waited.

## Cause

Cuts wait behind those commits, so no cut lies between the marker and them. The marker had the greatest time, so a reader from any time met it. Only a salvage could step over it.

## Fix

A marker has the latest time of the events that it stands for, which their holder's index knows. A reader from a later time is not stopped.
For all other readers, an operator [accepts the loss](../accepting-losses.md). Both need the upgrade to be finalised. A client of release 0.2.0 takes a dated marker for damage, and passes no gap.

## Test

`a_commit_that_waited_behind_a_piece_can_be_read_once_that_is_given_up` and `readers_and_groups_get_every_sound_event_once_the_loss_of_a_piece_is_accepted`

## Cost

By reading, a search by time asks the controller for the accepted losses, once or twice, and so does a subscription that meets damage. The protocol and the controller's log have new fields.
Accepting a loss reads the whole stream. A stream may have 65,536 accepted gaps, which count against `metadata-bytes`.
