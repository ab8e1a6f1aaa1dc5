# Bug 29: with a slow registry, a container that moves never serves again

## How it showed

With every answer of the registry 400 ms late, a container was moved hundreds of times and never served.

## Cause

A new owner called its log out of reach after 250 ms, while a successor could take as long as it liked to become ready. A successor needs fewer round trips than a takeover, so it always won.

## Fix

An owner whose probe is answered late withdraws its report, and allows twice that time from then on. Each takeover since the container was last served is also given twice as long as the last before it may be handed over. A standby that finds the leader sick no longer needs the registry to answer within 250 ms.

## Tests

- `a_crashed_hosts_container_gets_an_owner_though_the_registry_takes_400_ms`
- `a_crashed_hosts_container_gets_one_of_five_owners_though_the_registry_takes_700_ms`
- `a_planned_move_ends_though_the_registry_takes_700_ms`

## Cost

A container that has been moved several times without being served waits up to 25 s before its next move.

## What failed on the way

Nothing.

## Attempt to break it

An independent review ran 400 fresh seeds of faults that last, and 116 more under a flood of writes. In about a quarter of them the registry was up to 800 ms late. No container moved without end.
