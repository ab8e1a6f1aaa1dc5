# Bug 100: a node that one client keeps busy is found sick

It breaks P18 of [the promises](../../docs/promises.md), and lets a token that may only read have others' containers or the lead moved. It is **open**. A node's bursts of work are now excused, but one that is both flooded and starved is still replaced.

## How it showed

An independent check ran `anabranch-audit scenarios hostile-client --security on --seed 21712` at 274dc29, which has the fix of [bug 63](63-cluster-short-of-cpu.md). Other work kept the machine at a load of about 80 on 32 cores.
Two seconds into a flood of reads from a made-up position, a host was found sick: "its answers took 12ms, where 1.5ms is usual". Its container moved, and came back later.

Before that fix, and at higher loads, the same seed and seed 21115 had the leader replaced during a flood of openings of a stream ("51ms, where 7.2ms is usual"). Seed 21115 passed when its cluster was given more CPU.
Nothing was lost or repeated, and other clients went on.

## Cause

A wait is put down to work only if the node was on its CPU for two thirds of the time since its last answer. A busy node can miss that in two ways.
An independent review probed nodes during floods, at a load of 80 to 120 on 32 cores, and read their threads' CPU time and their time in the run queue.

| | runs | CPU time that the node used while a probe waited | on its CPU | waiting for one | found slow |
| --- | --- | --- | --- | --- | --- |
| before the floods | 4 | mean 0.1 to 0.2 ms, at most 1 ms | under 6% | under 8% | never |
| a host, in the floods of [bug 84](84-flood-of-cheap-calls.md) | 2 | mean 0.6 to 1.4 ms, at most 9 ms | 62 to 67% | 33 to 38% | never |
| the same | 4 | mean 0.6 to 0.9 ms, at most 5 ms | 14 to 37% | 63 to 86% | each time |
| the leader, in a flood of `OpenStream` | 3 | mean 3.7 to 4.6 ms, at most 66 ms | 14 to 41% | 28 to 73% | once |

- **A host** adds little delay itself. The flood makes it want a whole core, and it is found slow when the machine gives it well under two thirds of one. Its idle peers get a core promptly, so the grace of bug 63 does not apply.
- **The leader** adds much of the delay itself, in bursts of tens of milliseconds. Those are not excused if it rests in between, so this may also happen on an idle machine, where it has not been tried.

## Fix

A node's reply to a probe says how long ago its thread was last idle. Only work since then can have kept the probe waiting, and that work is taken off the wait. If it is over two thirds of the wait, all is excused.
Time spent waiting for a CPU is still held against the node, and so is a slow link to one that was idle.

## What is left

A node that is flooded and starved looks like one whose machine has become too slow for its honest load, and which should be relieved. To tell them apart, it would have to say how much of its work is for a client that takes more than its share. That has not been tried.
The scenario that showed the bug was run once with the fix, in a debug build at a load of about 75 on 32 cores, and **still failed**: a host's container moved, and the leader was replaced. It has not been run on an idle machine, so only a unit test shows that the fix helps.
A node with more than one thread does not say when it was idle, and is judged as before.

## Tests

In `cargo test --workspace --lib probes`: `no_delay_is_held_against_a_node_that_is_busy_in_bursts`, and `work_excuses_neither_a_slow_link_nor_a_wait_for_a_cpu`.

Expected to fail: `no_delay_is_held_against_a_node_that_is_flooded_and_short_of_cpu`, which has the figures of the table above.

## Cost

The reply to a probe has a new field. A node that never rests for 250 µs has a slow link excused by the share of the time that it works.

## What failed on the way

The leader's time slice was cut from 10 to 2 ms, and its sending of answers was limited by time as well. In three runs its bursts were still up to 47 ms, with means of 1.4 to 9 ms, and it was replaced once. So that was undone, and where the bursts come from is not known.

## Attempt to break it

An independent review only read the fix, and found no fault. No more is excused than the CPU time that was used, unless that is most of the wait.
