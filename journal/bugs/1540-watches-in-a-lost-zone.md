# Bug 1540: after a zone's loss, a client can listen only to hosts in that zone

It was a stall, and lost nothing. The simulator's tests of a lost zone found it when their draws shifted. At d55608fc, 3 of 32 seeds of a frozen zone missed a limit.

## Cause

- **A write took 863 ms, where 800 is allowed (seed 2).** Each change of routes uses up a client's watches, and a zone's loss makes several. The last watch that its budget allowed went to a frozen host.
- **A client without datagrams waited 5 and 8 s, where 3 is allowed (seeds 19 and 21).** Its gateway and all three of its watches were at frozen hosts, and it never found those silent.

## Fix

The routes name each host's zone, and a watch counts only if it is in another zone than the host that is awaited. A zone's loss also makes fewer changes of routes: see [stand-ins](../stand-ins.md).
`a_late_request_leaves_one_watch_and_that_in_another_zone` tests the rule itself, and so does not depend on the simulator's draws.

## Earlier tests

`a_zone_that_loses_power_stalls_clients_no_longer_than_one_machine_would` is expected to fail, with its seeds and limits unchanged: at seed 2 a write takes 928 ms. That run was not traced, so it is only inferred that its cause is the first.
The mark hides any other miss in that test, which is **weaker**. Its siblings for a frozen zone and one that is cut off make the same checks, and must pass. An independent reader accepted that mark.

`no_client_lingers_in_a_zone_that_is_cut_off` then had writes of 917 and 830 ms, at seeds 14 and 17 of its 28. Those two seeds are now in `no_write_is_late_after_a_zone_is_cut_off`, which is expected to fail, and so stops at the first. That is **weaker** too, and they must go back with the fix.
They were not traced. Both tests passed at d55608fc, so the fixes of bugs 1450 to 1456 may have made late writes likelier, and not only shifted the draws.

Both tests pass since later changes shifted their draws, so their marks are gone and their seeds and limits hold again.
