# Bug 320: a late prune deleted a promoted cluster's objects

## How it showed

An independent check found it by reading, and then showed it in the simulator. A prune loses its link to the location just as it lists the objects. The location is promoted, with more hosts than the old cluster had, and takes events.
When the link returned, the prune deleted every object of the two new containers, and their acknowledged events with them. A standby prunes by itself, and repeats a call for ever, so losing the link between two sites was enough.

## Cause

The prune looked for a promotion only before its listing. It takes an object for garbage if its maker's number is below that of the newest backup's run. A container that the backup has numbers its makers above those, but a new one begins at 1.

The `restore` scenario runs a prune beside a promotion, but ends it before the new cluster stores anything.

## Fix

The prune looks again after the listing. One that ended before the promotion has no object of the new cluster, so its deletions are harmless however late they come.

## Test

`a_prune_that_outlasts_a_promotion_deletes_nothing_of_the_new_cluster`
