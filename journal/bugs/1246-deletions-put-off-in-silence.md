# Bug 1246: deletions are put off, and the status does not say so

An independent test of suspected bugs found it, on real processes. It was left by the fix of bug 310.

## How it showed

Two of four log servers were gone, and the registry restarted. A deleted stream's 100 MB stayed in storage, and `status` showed nothing about it.

## Cause

Garbage counts as held only after a known break. While no leader can tell whether there was one, deletions are put off, and such a round counted as a success.

## Fix

After ten seconds of that, the container reports `CANNOT DELETE`, with the reason and what to do. It costs no request.

## Test

`deletions_are_shown_as_put_off_while_no_leader_can_rule_out_a_break`, and the mutant `put-off-deletions-not-shown`.
