# Bug 80: on a throttled log, stages that are behind hold up other transactions, cuts and scales

This bug is open.

## How it showed

An independent check ran `anabranch-audit run --seed 910021 --faults 14` with Python's clients, on a busy machine. The log servers have a budget of 24 MB there, and the cluster was throttled almost throughout.
After about three minutes the stages fell behind, and they did not catch up while the load lasted, though every fault was healed:

| | the first three minutes | the fifth to the ninth |
| --- | --- | --- |
| of the events that stages wrote, those whose transactions never committed | 21 to 25% | 71 to 92% |
| small transactions that committed in a minute | 144 to 199 | 16 to 42 |
| the median time that those took | 0.1 to 0.2 s | 0.7 to 1.2 s |

Plain writes went on as before. Two cuts waited 123 and 125 s, and a scale 93 s. A client that is killed every few seconds committed nothing in 120 s, which broke the audit's rule `Progress`.
Nothing was lost, repeated or reordered, and the stages caught up once the load had stopped.

The same seed passed when it was run again, with one healing of 66 s. Two other runs then broke `Progress` with the same signs: `run --seed 920011 --faults 12`, and `scenarios slow-registry --security on --seed 9306`.
In both, transactions with short deadlines committed nothing in 120 s, and over 80% of what the stages wrote meanwhile was never committed. They were not diagnosed further, and the second does not record whether the log was throttled.

## Cause

It is known in part. The simulator shows that stages with a backlog are enough. On a throttled log, a transaction of 100 bytes takes at most 0.6 s beside a busy writer, and 2 to 5.5 s once three such stages are added,
although it has a stream of its own, and although the workers are never replaced.

The rest comes from reading the code and the record, and has not been tested. A container's transactions and pulls share one credit (`container/throttle.rs`), and an append of any size may overdraw it.
So after a stage's large append, every other transaction and pull waits until that is paid off. Workers that have a short deadline or a short life then fail before they commit, and write the same events again, which keeps the log throttled.
The cuts and the scale probably waited for pulls.

## Fix

None has been tried. A throttled container could take appends in parts that are small beside its rate, or keep a credit for each lane.

Until then, give the log servers a `--budget` that keeps `status` from saying `THROTTLED`, and let workers that are behind run without short deadlines or restarts.

## Tests

`cargo test --workspace --test containers workers_behind` has a control, and this test, which is expected to fail:

- `a_small_transaction_commits_within_a_second_on_a_throttled_log_beside_workers_that_are_behind`

Its second is not a promised limit: it lies between the two times above. It shows the wait of small transactions, and not that of cuts and scales.
It fails at 52adcb5 too, with waits of 1.4 to 4.3 s, so the fixes since then did not cause this bug.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

There is no fix to break.
