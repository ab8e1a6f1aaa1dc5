# Carrying, or duplicate epochs

*Since replaced: events are now [pulled after the decision](pull-after-decision.md), and nothing is copied before it.*

A transaction writes beside segments that a scale then replaces. Its events must come after everything in those segments'
successors so far, yet they lie in the wrong containers and are divided by the wrong keys. Either the events move, or the stream does.

| option | a late commit | the price |
| --- | --- | --- |
| **Carrying** | copies its events, by key, to the successors | the open data is written twice |
| Duplicate epochs, as in Pravega's rolling transactions | copies nothing. The stream gets duplicates of the old segments, which take the shadows and are sealed, and then duplicates of the current ones | every writer and reader of the stream moves, for each batch of late commits |

Both were built. Duplicate epochs are in b3f2d77, behind `anabranch controller --duplicate-epochs GATHER`, and the next commit removes them.

## How duplicates were built

One record decides a batch of late commits, and queues all its creations, merges and seals, so no cut can split it. Three things
were needed beyond the outline above:

- A transaction may have shadows in several old epochs. So the old segments are sorted into layers that do not overlap, and each is an epoch.
- Each batch replaces the current segments, which would make every other open transaction late in its turn. So a segment remembers its
  *original*, and a shadow goes straight into the current duplicate of its own segment.
- The answer waits for publication. Otherwise the client's next write could land in a segment that comes before its commit.

It passed 4,000 seeds of the whole-cluster simulator (`anabranch-sim duplicate-epochs`), and the benchmark's checker in every run,
one of them with all the faults of `commit-crash-scale`. It keeps the promises, but gives less than carrying does: if two
transactions of a batch both wrote a key before and after the scale, their events for that key alternate. To prevent that, each would need epochs of its own.

## Measured

Three workloads were cut down to their scales, and their faults left out. At b3f2d77:

```
W=workloads; B=target/release/anabranch-bench
sed 's/^duration_s.*/duration_s = 32/; s/^segments.*/segments = [[0, 16], [6, 128], [16, 256], [24, 16]]/; /^abandon/d; /^faults/,$d' $W/commit-crash-scale.toml > many.toml
sed 's/^duration_s.*/duration_s = 41/; s/^load.*/load = [[0, 3000], [2, 3000], [27, 45000]]/' $W/stage-transaction.toml > large.toml
sed 's/^duration_s.*/duration_s = 21/; s/^segments.*/segments = [[0, 32], [15, 64]]/; /^faults/,$d' $W/paused-owner.toml > few.toml
$B run many.toml; ANABRANCH_DUPLICATE_EPOCHS=100ms $B run many.toml     # 10ms for the other two
```

These runs are from one idle 32-core machine, in turn, with the duplicates on top of 20c6d7b. There is one run of each here, and
[more below](#repeated). Times are milliseconds unless stated, and misses are bold.

| transactions | way | ack p99 | commit p99 | stall, s | score | log bytes for each byte | epochs | segments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| many: 840 workers, each with its own | carrying | **42** | 177 | 0.29 | 3,933 | 16.1 | 17 | 1,712 |
| | duplicates | **177** | **580** | 0.66 | 4,214 | 12.9 | 919 | 107,545 |
| large: one for each stage, autoscaled | carrying | **22.8** | 140 | 0.14 | 9,225 | 8.0 | 24 | 2,004 |
| | duplicates | 17.3 | 70 | 0.07 | 11,372 | 4.4 | 38 | 3,344 |
| few: 12 workers | carrying | **25.2** | 48 | 0.07 | 11,663 | 8.4 | 8 | 384 |
| | duplicates | **24.1** | 42 | 0.07 | 11,910 | 6.8 | 32 | 1,536 |

With few transactions both miss in nearly every second, so the scale is not the cause. An earlier build on another such machine
agrees on the duplicates. Gathering many for 250 ms gave 114 and 552, with 565 epochs and 69,826 segments. The large ones gave 22.1 and 121.
Two more pairs of the large ones ran on a busy machine, without a disk. Their latencies mean nothing, but duplicates scored 30% and 14% more.

## Repeated

Again at b3f2d77, on another otherwise idle machine, in the order shown. `many.toml` is as above, and `large.toml` is 6 s shorter.
There was time for three pairs of the large ones, but **only two of the many**. No run had a violation or a takeover.

```
sed 's/^duration_s.*/duration_s = 35/; s/^load.*/load = [[0, 3000], [2, 3000], [27, 45000]]/' $W/stage-transaction.toml > large.toml
for i in 1 2 3; do $B run large.toml; ANABRANCH_DUPLICATE_EPOCHS=10ms $B run large.toml; done
for i in 1 2; do $B run many.toml; ANABRANCH_DUPLICATE_EPOCHS=100ms $B run many.toml; done
```

| transactions | way | ack p99 | commit p99 | stall, s | score | log bytes for each byte | epochs | segments |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| large | carrying | **20.2** | 108 | 0.11 | 10,062 | 8.8 | 25 | 1,972 |
| | duplicates | 15.4 | 59 | 0.10 | 14,148 | 4.4 | 32 | 2,568 |
| | carrying | 19.8 | 64 | 0.07 | 12,683 | 8.4 | 26 | 1,982 |
| | duplicates | 16.3 | 69 | 0.10 | 12,890 | 4.4 | 32 | 2,575 |
| | carrying | **20.5** | 67 | 0.07 | 11,316 | 9.4 | 27 | 2,106 |
| | duplicates | 16.7 | 70 | 0.07 | 11,910 | 4.4 | 32 | 2,571 |
| many | carrying | **24.8** | 91 | 0.18 | 4,833 | 15.8 | 17 | 1,712 |
| | duplicates | **157** | **494** | 0.56 | 4,576 | 12.9 | 936 | 108,241 |
| | carrying | **168** | **1,126** | 1.24 | 5,549 | 15.7 | 17 | 1,712 |
| | duplicates | **151** | **460** | 0.51 | 4,695 | 12.9 | 973 | 112,604 |

The choice stands, but on a narrower margin than the single runs showed.

- Large transactions: duplicates passed every time, and carrying missed the limit of 20 ms, by under 3%, in two of three. The median score of duplicates is 14% higher,
  though pairs differ by 2% to 41%. The worst runs scored 11,910 and 10,062.
- Many: duplicates gave much the same in all three runs, counting the first table's: over 150 ms, and over 100,000 segments. Carrying was four to six times quicker in two,
  but **its worst run was as slow for appends as theirs, and twice as slow for commits**. That run stalled for 1.24 s. Its timeline was not kept, so the cause is not known.

## Why carrying stays

**The cost of duplicates grows with the number of commits, and that of carrying with the bytes.** Workers that commit at their own times
keep a stream rolling for a whole commit interval after each scale. Gathering for longer only moves the wait from writers to commits: 250 ms is all of the
commit's limit, and acknowledgements still took over five times theirs. The segments are [never forgotten](old-segments.md), and three scales left
over 100,000. Fenwick has 3,000 such workers.

**A hybrid would be the fastest:** duplicates when few transactions are open at a scale, and carrying otherwise. It was not built, but it could
do no better than the best row of each pair. That is 14 to 23% more score and 4 or 5 ms off the p99 for large transactions, in a run that
does nothing but scale, and nothing that one run can show for the others. Against that stand 290 more lines in the controller and the host, a rule to choose by, a second
way to commit for the models and the simulator to cover, and the weaker order above. The log bytes suggest a cheaper way to the
same end: carried events go through the log, three times over, while a worker's own go straight into an object. That has not been tried.

## Wrong guesses

- Before carrying began ahead of the seals, large transactions took up to 2.8 s to commit, and duplicates took 0.12 s. It looked
  as if the hybrid would be needed to meet that workload's limit of 1 s. Carrying ahead took most of that gap away.
- With no gathering, a batch is whatever arrives while the last is being published. On an overloaded machine that left some appends waiting for 44 s,
  probably because each map that a writer fetched was sealed by the time that it wrote. Gathering is needed for writers' sake, not only to save epochs.
