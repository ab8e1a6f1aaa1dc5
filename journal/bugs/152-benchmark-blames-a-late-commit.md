# Bug 152: the benchmark blames the store for a late commit that it was right to accept

This bug is **fixed**. It was in the benchmark, and needed a run that had already failed to drain.

## How it showed

`commit-crash-scale` ran with `--tls --registry etcd` on a machine that had far too little CPU, and did not drain. It reported five abandoned transactions as committed, 2,862 events of theirs as uncommitted, and 315 wrong balances.

## Cause

An abandoned transaction's commit must be refused once its worker's replacement has committed. But when the run stops, `commit_late` sends it at once. If the replacement has yet to join, nothing has ended that transaction, and it commits. The checker still demands a refusal.

That run kept no history, so **its own cause is inferred.** An independent review ran this workload and three variants on one core each, with `--history`. None drained, and each had the same three kinds of violation.

```toml
duration_s = 10
hosts = 3
load = [[0, 2000]]
writers = 400
clients = 4
zipf = 0.7
direct_share = 0.05
stages = [[64, 100, "worker", true], [64, 100, "worker", true]]
abandon_share = 0.9
txn_timeout_s = 30
segments = [[0, 64]]
```

- All 220 such commits were answered after the stop, and each was its worker's last attempt, abandoned at most 1.6 s before it. The history records no joins, only that their replacements had taken no input.
- All 26,677 late commits whose replacement had taken input were refused. No stream had a duplicate.
- With those 220 relabelled as ordinary commits, `anabranch-bench check` found no violation in any of the four.

Those runs had no crashes or scales, which the first had.

## Fix

The checker judges an abandoned commit as an ordinary one if the run did not drain, the answer came after the stop, and its worker made no later attempt. Its output must then be whole and its input used once, as for any commit.

Recording each join was the other option. It would excuse fewer commits, but a join that the store has applied and not yet answered would need a third state, and older histories could not be judged.

The same report missed takeovers. It counted one for each log whose owner epoch had risen between two looks, and in a collapse a look can take a minute: 80 hosts showed 32 where their logs had 102. It now counts every epoch, and looks once more after the last cut if the look at the stop had no answer.

## Tests

`an_abandoned_commit_may_succeed_if_the_run_stops_before_its_worker_is_replaced`, `an_abandoned_commit_must_be_refused_after_the_run_stops_if_its_worker_was_replaced` and `every_takeover_between_two_looks_is_counted`, in `anabranch-bench`.
