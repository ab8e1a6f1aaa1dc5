# Bug 255: a journal mark of release 0.1.0 left etcd with no incarnation

## How it showed

It was found by reading, and was never released. After an upgrade from 0.1.0, a log server that had not run since still had its mark in the old version.
No node could then name an incarnation of etcd. So no takeover had a witness, and each fell back on the rule that waits while two log servers are silent.

## Cause

The count of writes to the marks decoded each one in today's version only. Every other read of the registry went through the migration.

## Fix

It goes through the migration too.

## Test

`etcd_has_incarnations_while_it_holds_a_journal_mark_of_an_earlier_release`
