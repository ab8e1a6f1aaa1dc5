# Scaling a stream with its load

It must follow a rise within seconds, come down within about 20 s, and not flap, because each scale makes open transactions carry.
The difficulty is that a stage's stream may get all its load in one burst every 10 s.

A short average follows a rise soonest, but sees a burst as ten times the load. So load is averaged over 10 s, which holds one
burst at any moment. Segments split when over 1.5 times their target, as many times as it takes in one step. Neighbours merge when the
busiest window of the last 20 s has them under 0.7 together. History is kept by key range, so it survives the scales.

Those times are for the default `react_s` of 15. A stream may [ask for others](other-workloads.md#autoscaling).

## What failed

Bursts do not come exactly 10 s apart, so a window sometimes holds two. The first version allowed for that by putting the thresholds more
than a factor of two apart. With bursts a second early or late, and 20% of noise, a steady 4,000 events a second still made it
scale 18 times in 300 s, between 32 and 64 segments. A segment that had been merged to just under 0.7 was doubled to 1.4, and the noise did the
rest. That one segment then triggered the split of all that were over their target.

A lower threshold for merging would have left up to four times the segments needed. What tells an early burst from a rise is
that it passes in a sample or two, and can do no more than double a window. So splits now go by the lowest of the last three windows,
or by half the latest if that is more. At 37 rates from 3,000 to 39,000 events a second there is then no scale after the first two
minutes. It costs 1 to 2 s:

| seconds until | before | after |
| --- | --- | --- |
| the first split, after a sudden rise by 15 times | 0 | 1 |
| 256 segments, after that rise | 6 | 8 |
| 256 segments, from the start of a 25 s ramp | 22 | 24 |

These are from `cargo test -p anabranch-controller autoscale -- --nocapture`.

## Hot keys

Hosts estimate the share of a segment's events that its most frequent key has. Only the rest counts toward a split, and none of it if that
share is over two thirds, since an estimate of 95% for a key with 100 times the target would still ask for a split. The stream as
a whole is kept at no fewer segments than its whole load needs, by splitting elsewhere.

## With real processes

One run of `anabranch-bench run workloads/stage-transaction.toml --load-factor 0.1` stayed within the workload's bounds on segments. Stream 0 went
from 16 to 256 in five steps, and was down to 38 about 20 s after the load had fallen. No stream changed direction more than once. The run
missed its latency limits, on a machine with a load average of about 75.

Steps are smaller than was hoped: on a ramp, each only doubles the stream. Extrapolating the trend would save two or three scales. It
has not been tried.

## Hot keys that keep moving

A stream's load was the sum of what had *lasted* in each of its ranges. Hot keys that move every few seconds last in none, so in `hot-keys` a stream had 23 segments
where the workload's bound was 23.1, and the load asked for 50. The stream's load is now weighed as a whole. Lowering the mean load for each segment, from 1.5 targets to 1.3,
was tried too, and split a stream with one hot key needlessly.
