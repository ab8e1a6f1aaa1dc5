# Bug 145: a stuck takeover goes back and forth between two hosts, and never tries a third

This is fixed. It lost nothing.

## How it showed

Seed 51000169 of `work_goes_on_whenever_a_working_set_is_left` acknowledged no write for ten minutes. A container's last ledger had two members, and only one host reached both.
The container went back and forth between two other hosts, whose takeovers never ended. [Bug 148](148-two-members-without-a-witness.md) has the reason for such a wait.

## Cause

A takeover that is stuck for no reason that the controller knows moves to the best other host. Having been stuck did not count against a host, so the best two took turns.

## Fix

The leader remembers on which hosts it has tried since the container was last served, and tries every other before any of those ([moves](../../crates/controller/src/policy/container_placer/moves.rs)).

## Tests

`a_stuck_takeover_comes_to_try_the_only_host_that_can_finish_it`, in `control`. Each of four hosts in turn is the able one. Without the fix, one of the four cases made no progress in ten minutes. Seed 51000169 passes with it.

## Cost

A stuck container may be given to a host that has a verdict, and then moves on. The waits are as before: 5 s, 80 s, 160 s and so on, so the fourth host's turn comes after four minutes. A new leader starts again. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

It has run under [fresh seeds](../fresh-seeds.md). An independent review kept a takeover stuck on every host for 20 minutes, with one further host frozen, dead or slow, on six seeds.
There were six moves in each, and none in the last ten minutes. That host held nothing at the end, and work went on about a second after the links were mended. By reading, only hosts that are in touch with the leader are tried.
