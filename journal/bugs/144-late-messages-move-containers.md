# Bug 144: a few late messages get a sound host's containers moved

**Fixed in part.** It loses nothing.

## How it showed

Seed 3 of `run_without_faults_has_no_takeover_even_on_a_slow_network` failed, after other fixes had shifted the simulator's draws. It has no fault, but 1% of messages are up to half a second late. A container moved away and back.

## Cause

Three of one host's connections stalled together: two probes of it, and its own reports. A node from which nothing is heard is found silent after 300 ms, and others after 600 ms.
But this one had answered a probe that was sent 53 ms after the first of those, so it had not stopped as a whole.

## Fix

A link that was already waiting while the node answered a call that was sent over 40 ms later keeps the longer limit (`Evidence::is_silent`).

## What is open

These are from 3,000 seeds of 10 s each, on that network.

| | before | after |
| --- | --- | --- |
| hosts wrongly found silent | 7 | 3 |
| runs with the leader wrongly found silent | 26 | 7 |
| hosts wrongly found slow | 24 | 24 |
| runs in which a container moved | 31 | 27 |

So most such moves remain, and come from verdicts of slowness. No fix for those was tried. Another shift of the draws can fail the older test again.

## Tests

All are in the controller's crate.

- The older test is unchanged, and fails without the fix.
- `link_that_stalled_while_a_host_still_answered_does_not_hasten_its_verdict` is a unit test of the rule. It was not run without the fix.
- `no_container_moves_in_a_thousand_runs_on_a_slow_network` is expected to fail.

## Cost

By reasoning, a node that freezes just after one of its links has stalled is found up to 300 ms later.

## Attempt to break it

A second developer read the fix. No one has attacked it.
