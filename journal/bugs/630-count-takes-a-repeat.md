# Bug 630: a commit by count took a repeat for the missing part

## How it showed

An independent test of suspected bugs found it in release 0.2.0, on real processes. A debit that was run twice stood in for its credit. The fix of [450](450-commit-by-id-lands-half.md) caught that only for `write --txn`, and only with the same events.

## Cause

A count counts joins, which have no identity.

## Fix

A count stands only if its parts can be told apart. When several have joined, each needs a name, or must write to streams that no other unnamed part writes to. Otherwise the controller aborts.
A count may come before the receipts, so the record `CountParts` notes it, and the decision makes the check. That covers every client, those of 0.2.0 too.

The digest that `write --txn` took as a name is gone. A second run may have another time or id in its data or its key, so neither identifies a part.
Refusing every count above one was rejected: the last release's tutorial counts two writes to two streams, which is safe.

## Tests

`sim/tests/pipeline/counted_parts.rs`, and `a_debit_that_is_written_again_does_not_count_as_the_credit`.

## Cost

A program that counts two unnamed parts in one stream, or an empty one among several, must name them. The check and the names both begin when an upgrade is finalised. A commit that counts several parts logs one more record.
