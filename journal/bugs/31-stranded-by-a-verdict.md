# Bug 31: a verdict takes a container from the only host that can serve it

## How it showed

A host paused for half a second while the registry was down. Its container was moved to a host that could not take it over, and its writers waited for the registry. A host that was accused by two others which lacked the registry lost its container in the same way.

## Cause

A verdict moved a container without waiting for its successor, and a host with a verdict was never chosen again.

## Fix

After a verdict, a container moves only once its successor has replayed the log. No container goes to a host that has lost the registry. If its host is declared down just after others have failed to reach the log, it waits for one that can, and the host keeps it if it returns meanwhile. Once a container has gone unserved for 5 s and the other hosts have missed its log, hosts with a verdict take their turn too.

Runs with faults that last showed the same fault among controllers. A leader that reached only hosts which could not serve was not replaced if its standby had no link to it, or if the one good host had no other link to show its health by. If it was replaced, it at once took the log back on the word of its own hosts. A standby now infers an unheard leader's standing from its status, and a controller that lacked an owner spares its successor for 10 s, and twice as long each time.

## Tests

- `appends_go_on_without_the_registry_after_a_host_has_paused_for_half_a_second`
- `a_host_keeps_its_container_when_its_accusers_cannot_reach_the_registry`
- `appends_go_on_without_the_registry_after_a_host_has_been_declared_down_and_is_back`
- `a_leader_gives_way_to_one_that_reaches_the_only_host_that_can_take_a_container_over`
- `work_goes_on_whenever_a_working_set_is_left`, in which random faults are never mended

On real processes, with the registry stopped and a host paused for 0.6 s, the host was found sick, nothing moved, and all 120 events were written.

The unit test of a suspect's container asserted the move without waiting. It now asserts that nothing moves until the successor is ready, and then the same move.

## Cost

A frozen host's container waits for its successor's replay before the fence, and not beside it. The successor is named when the host is first suspected, so it is usually ready by the verdict. Over 16 seeds of `a_frozen_host_stalls_writes_for_under_700_ms`, the median time from the freeze to the takeover went from 360 to 366 ms, and the longest from 389 to 421 ms. A host that crashes is replaced as before.

Two controllers that each reach different hosts may still take turns to lead, ever more seldom, with progress only in the turns of one.

## What failed on the way

Nothing. A gap remains: if the registry fails between a successor's proof and its claim, the container waits for the registry, as any takeover does.

## Attempt to break it

An independent review ran `work_goes_on_whenever_a_working_set_is_left` at seeds 5000 to 5399, and seed 5122 stalled for good. Two controllers reached each other and a host that could serve nothing.
The third reached the only able host. Each time that it claimed the log, whichever of the two had just been standing by deposed it within 0.8 s, since only the one that had led held back.

A standby now holds back too if the leader that it heard lacked an owner. It waits 1.6 s for a successor that it cannot hear, and twice as long after each such term in a row, up to 102 s. The test is
`two_controllers_do_not_take_turns_to_depose_the_only_one_that_reaches_an_able_host`. Such controllers still take turns, so there is progress for only part of the time.

A successor that loses the registry just before its claim does not keep the container (`a_container_moves_on_if_its_successor_loses_the_registry_before_its_claim`). If all hosts lose it then, the container waits for it.

Stage outputs that wait for many seconds when random links break are not new. They waited 7 s at 3 of 40 seeds of `load_finds_the_nodes_that_still_work_when_random_links_break`, and 5 to 12 s at 3 of 120 seeds of 52adcb5.
In two of the three new cases, a container had moved to a host that could not reach storage, and the wait ended with the verdict on that host.

The review checked the changed unit test, which asserts the same move as before, and one more thing.

It also checked `a_hundred_new_owners_of_a_full_log_let_no_data_into_the_reserve`, which now waits for a full log before its baseline. It still allows not one byte more after that, with the same hundred restarts and seed.
