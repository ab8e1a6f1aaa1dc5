# Bug 2086: a backup may have a Kafka group's commit, but not the output that came before it

## How it would show

A consumer reads a record, writes its output, waits for the acknowledgement, and then commits its offset without a transaction.
A cut measures each container at its own moment. If the output's is measured before that write, and the coordinators' after the commit, the backup has the input and the commit, but no output. After a restore nothing makes it again.

## How likely it is

The two measurements must be further apart than two writes take. Twelve backups of eight such programs had no commit ahead of its output, although six were taken with a host frozen.
Offsets that are committed in a transaction are not affected.

## Fix

The controller says whether a cut of the commit's topic is under way. If one is, the commit [waits until its own segment has been measured](../kafka-offsets.md), and so is not in that cut.

## Test

`a_backup_that_has_a_groups_commit_has_the_output_that_came_before_it` delays the cut's orders to the coordinator's host.
