# Storms no longer lose two zones' log servers for good

With four log servers in three zones, `lost_machine` could take the only server of one zone and then, since three were left, the only server of another. The storm then demanded progress from two servers in one zone, which are never a quorum.
Seed 84 of `stateful` did that once a change to the log server's start had moved the simulator's draws.

The fault now passes over a victim whose loss would leave one zone. It draws as before, and every other fault, limit and check is unchanged.
