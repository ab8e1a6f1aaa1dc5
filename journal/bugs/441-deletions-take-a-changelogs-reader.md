# Bug 441: a deletion took another, running group that read the changelog

## How it showed

An independent test of compaction cleared one group's state, which deleted a running group that read its changelog. That started again at the head, and 5 orders had 10 shipments. `group delete` and `stream delete` did the same.

## Cause

Admission looked at the thing that was named, and `apply` then followed the chain of changelogs and their readers.

## Fix

`state/removal.rs` computes the chain, and every request is judged by all of it. That includes a dry run, and `client free --groups`.

## Tests

`client/tests/cluster/in_use.rs`: `a_changelogs_reader_goes_only_by_force_and_then_once`, and `state/tests/random_calls.rs`.

## Cost

The reading group must be deleted first.
