# Bug 2086: a backup may have a Kafka group's commit, but not the output that came before it

It is open. It was found by reading, and has not been seen.

## How it would show

A consumer reads a record, writes its output, waits for the acknowledgement, and then commits its offset without a transaction.
A cut measures each container at its own moment. If the output's is measured before that write, and the coordinators' after the commit, the backup has the input and the commit, but no output. After a restore nothing makes it again.

## How likely it is

The two measurements must be further apart than two writes take. Twelve backups of eight such programs had no commit ahead of its output, although six were taken with a host frozen.
Offsets that are committed in a transaction are not affected.

## A possible fix

Measure the coordinators' log before the topics.

## Reproduction

`commit_ahead.py` in [kafka-tests.patch](../unfinished/README.md) is the attempt.
