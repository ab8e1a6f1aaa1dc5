# Bug 1096: every backup sends the whole history of scales

It is open. It was found by reading, while looking for other forms of [bug 639](639-scale-of-an-old-stream-stalls-writers.md), and shown in the simulator.

## How it showed

A stream without a retention went from 16 segments to 256 and back each day. A backup with no new events sent 16 KB to its location after one day, and 490 KB after thirty.
At that rate a standby sends 6 MB with each backup after a year, so one behind a slow link falls further behind.

## Cause

Each backup's index holds the whole catalog, with every segment that is not forgotten, and the leader encodes that afresh each time.

No fix has been tried. One would keep sealed epochs in files that later indexes share, which changes the format of backups and what a prune may delete.
By reading, sharing the catalog would not be enough, since the index also has an entry for each segment that it has copied. Sharing that too would end the rule that an index can be read by itself, on which a prune relies to judge damage.

## Test

`what_an_idle_backup_sends_does_not_grow_with_the_history_of_scales`, in `sim/tests/backups/slow_links.rs`, is expected to fail.
