# Bug 1982: commits wait for seconds after a zone of a secure cluster crashes

It was a stall, and lost nothing. `zone-loss.toml` had a commit of about 5 s in most runs with TLS, though every container served after 0.6 s. A lighter load showed the same, and was traced.

## Cause

A worker whose host had crashed made a detour. The holder had to check the worker's right to a segment of another container, and could ask neither that container nor the leader, which had crashed too. So it turned the detour away, and the worker tried another holder.
Each holder then counted as failing, and waited for the client's budget, which the crash had used up. A move ends such a wait, but the holders did not move. So they were paid for in turn, one every 1.1 s, and the commit needed the last.

A frozen zone did not show it, since nothing fails quickly enough there to use the budget up.

## Fix

The wait of a holder that has turned a detour away also ends when the detour's home moves.

Six real hosts under a light load lost the leader's zone. The longest commit was 3.8 and 4.9 s in two runs before the fix, and 0.59, 1.0 and 0.65 s in three after it.

## What is left

If the leader crashes and the home does not move, such a holder still waits for the budget. That is from reading.

## Test

`commits_go_on_with_the_moves_when_a_zone_of_a_secure_cluster_crashes_with_the_leader` takes 0.4 to 0.65 s of simulated time, and 5.2 s without the fix.
