# Bug 2669: one worker's wrong clock deleted every value that had a `ttl`

An independent test found it. It lost data, against K3 under F3. A worker ran for 4 s with a clock that was a year ahead, and left none of 100 values that had just been put for 30 days. A cluster with such a clock also forgot a stopped Kafka group's offsets.

## Cause

State expired by the worker's wall clock. Kafka's groups, transactional ids and timeouts went by their coordinator's.

## Fix

All go by the median of three machines' clocks, or by the safe end of all the clocks that there are. Idle groups and ids must also have aged by their coordinator's monotonic clock. [The journal](../expiry-clocks.md) has the options and what is left.

## Cost

A worker that restores values with a `ttl` first asks up to three hosts for the time. That takes one round trip, or a second if one is frozen. Idle transactional ids are looked for every ten minutes, where it was every second.

## Tests

`no_value_expires_early_by_the_wrong_clock_of_a_worker_or_of_one_host`, `one_wrong_clock_is_outvoted_or_else_only_widens_the_bounds`, and `testing/sim/tests/kafka/expiry.rs`.
