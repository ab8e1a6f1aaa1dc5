# Bug 62: a verdict on a host that is well again is never lifted

## How it showed

As many hosts were sick as may be, and were mended. The hosts that had taken their containers became slow, and kept a double load while the well ones stayed idle.

## Cause

A verdict stands until it is known whether the slowness has followed the container. A slow host that the limit spared renewed that wait at every tick. Such hosts were also most of the sick ones' observers, and their own delay counted as votes.

## Fix

Only a container that may leave its host renews the wait. In lifting a verdict, the observers against which there is enough evidence for one are left out.

## Tests

- `a_host_that_is_well_again_gets_its_load_back_though_its_successor_has_become_slow`
- `two_hosts_that_are_well_again_get_their_load_back_though_their_observers_have_become_slow`

## Cost

While any node is sick, the leader goes through the evidence twice.

## What failed on the way

Not recording a slow host that the limit spares broke `a_container_whose_load_makes_its_owner_slow_does_not_move_for_ever`, with 32 moves. The third host in a row is what shows that the container is to blame, and it is usually spared.

## Attempt to break it

An independent review only read the fix, and ran its tests and the others on health. It found no fault.
