# Bug 63: when the whole cluster is short of CPU, nodes are found sick in turn

This bug is **open**. No fix has been tried yet.

## How it showed

Eight hosts and eight log servers shared three cores with 120 spinning processes. With no fault, there were 6 to 13 takeovers in 50 s.

## Cause

By reading: a wait is excused only if one end was running for most of it, and a starved process hardly runs. Whoever was unlucky in the last seconds then stands out.

## Fix

To try: give no verdict of slow or silent while most hosts' own timers are late.

## Tests

Expected to fail: `nothing_moves_when_the_whole_cluster_is_short_of_cpu` in `cargo test -p anabranch-sim --test pipeline`.
The bug showed at 3 of 63 seeds, so the test runs up to 120, and ends with the first that fails.
