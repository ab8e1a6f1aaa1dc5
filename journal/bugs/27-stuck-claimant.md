# Bug 27: a controller that is stuck in its takeover is never replaced

## How it showed

A controller claimed the log, and could not reach the registry or the log's own servers. The standbys, which reached everything, followed it for ever.

## Cause

A claimant said that it was sound until it led, and it answered probes.

## Fix

A claimant whose takeover waits tells its standbys what it reaches. A standby that has steadily reached strictly more claims the log. One that only might do better claims after 5 s, and waits twice as long after each of its tries that has failed. A takeover that waits for proof of where the log ends is left alone by standbys that reach no other server. The wait for the first list of hosts is covered too.

A ledger with fewer members than copies is fenced with fewer answers. The measure of reach now allows for that, where it used to call such a log unreachable.

## Tests

- `a_standby_that_cannot_reach_the_controllers_log_keeps_no_other_from_leading`
- `a_controller_that_loses_the_registry_while_it_takes_over_is_replaced`
- `a_controller_that_loses_the_log_servers_during_its_takeover_is_replaced`
- `a_controller_that_loses_the_registry_during_its_takeover_is_replaced`
- `a_standby_that_reaches_too_few_of_the_logs_own_servers_does_not_keep_the_others_from_leading`
- `a_controller_that_waits_for_a_log_server_stays_until_another_reaches_that_server`

## Cost

`Standing` has new cases. A standby that reaches too few of the log's own servers may still claim first, which delays the election by some seconds.

## What failed on the way

Forbidding such a standby to claim was rejected. If most members are gone for good, some controller must claim the log for an operator's word to take effect.

## Attempt to break it

An independent review read the fix, and ran 400 fresh seeds of faults that last, and 116 more under a flood of writes. No claimant was left stuck. The two stalls that it did find are under [bug 31](31-stranded-by-a-verdict.md) and [bug 32](32-one-node-without-the-registry.md).
