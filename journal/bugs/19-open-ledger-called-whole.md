# Bug 19: a log was called whole while its open ledger was short of a copy

This is one of the ways in which `anabranch node wait` said "whole" too early.

## How it showed

One of three log servers had a stuck disk, and the log's owner had gone. An acknowledged entry was on two disks, and the census found nothing wanting.

## Cause

The census checked the holdings of closed ledgers, but only the identity of the open ledger's members.

## Fix

Every member of the open ledger must hold all that a quorum held when the census began. A busy log always has a member that is a moment behind, so one
that is short is asked again, against the same entries, for as long as a log server may be silent (1 s).

## Tests

`cargo test -p anabranch-sim --test sim log_hazards::stuck_disk::` has `a_log_is_not_called_whole_while_a_member_of_its_open_ledger_lacks_an_acknowledged_entry`, and
`a_busy_log_is_called_whole_though_one_member_is_always_a_moment_behind`.

## Cost

Each look by `node wait`, a drain or a removal can take a second longer. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review found that a truncation during the census made a healthy member seem short, for the whole second, since the census went on asking for entries that had been let go.
That could only make `node wait` look again. The census now follows the log's start, and still requires that the member reach the end. The test is `a_busy_log_is_called_whole_though_it_is_truncated_during_the_census`.
On real processes, before that change, ten calls of `node wait` under 5 MB/s of writes each returned within 75 ms.
