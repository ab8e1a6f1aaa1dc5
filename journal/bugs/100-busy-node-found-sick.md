# Bug 100: a node that one client keeps busy is found sick

**Fixed,** by the third attempt, which is [at the end](#the-third-fix). The sections before it tell of the first two.

It broke P18 of [the promises](../../docs/reference/promises.md), and let a token that may only read have others' containers or the lead moved.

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
That alone was not enough: the scenario was run once with it, and still failed.

A flooded node and one whose machine has become slow both wait for a CPU. But the first uses far more CPU time than it did, and the second no more. So each observer keeps the mean use of both ends of a link, over the last minute in which they had rests.
A wait is excused if an end was awake for most of it, and is using over twice its mean. A host must also use twice as much as the other end, so that one which was idle is not excused for failing to bear an ordinary load.
The observer's own end counts too, since a host is also blamed for its own late probes. A slow link to a node that was idle is still held against it.

## Limits

The rule does not cover a node that was already busy, so that the flood cannot double its CPU time. Nor does it cover a flood that lets the node rest, once that has lasted for about half a minute and so become usual.
Nor does it cover an observer that begins to probe during the flood, as after a change of the ring or a restart. It learns what is usual only while the node has rests.
A node whose machine leaves it without a CPU for long enough is still found silent.
A node with more than one thread does not say when it was idle, and is judged as before.

## Tests

In `cargo test --workspace --lib probes`: `no_delay_is_held_against_a_node_that_is_busy_in_bursts`, and `work_excuses_neither_a_slow_link_nor_a_wait_for_a_cpu`.

`no_delay_is_held_against_a_node_that_is_flooded_and_short_of_cpu` has the figures of the table above, which the first fix did not excuse.
`a_host_is_blamed_if_its_machine_is_too_slow_for_its_usual_load_or_for_that_of_its_peers` and `a_flooded_observer_accuses_no_one_but_a_surge_excuses_no_slow_link` bound the rule.

Expected to fail: `no_delay_is_held_against_a_flooded_node_that_was_not_idle_before` and `no_delay_is_held_against_a_flooded_node_by_an_observer_that_did_not_know_it_before`.

The scenario that showed the bug passed with the second fix, at its seed, in a debug build at a load of 77 to 115 on 32 cores. That was one run, and it was not run without the fix at that load.

## Cost

The reply to a probe has a new field. A node that never rests for 250 µs has a slow link excused by the share of the time that it works.
A flooded host on a crowded machine keeps its containers, so their clients bear its delay. So does one whose honest load has doubled, and is twice its peers'.

## What failed on the way

The leader's time slice was cut from 10 to 2 ms, and its sending of answers was limited by time as well. In three runs its bursts were still up to 47 ms, with means of 1.4 to 9 ms, and it was replaced once. So that was undone, and where the bursts come from is not known.

## Attempt to break it

An independent review only read the first fix, and found no fault. No more is excused than the CPU time that was used, unless that is most of the wait.

Another broke the second with the two tests that are expected to fail, which have the measured flood's figures. It ran no real processes, and tried no repair.
A node could report its own usual load, which would help a new observer. The other case has the figures of a slow machine, so it needs a measure of the work that is asked of the node.

## The third fix

Each node now keeps the greatest load that it has carried promptly, in requests as well as CPU time, and says when it is late under far more ([overloaded-is-not-dead](../overloaded-is-not-dead.md)). The observers' own record was deleted.
That covers a node that was busy before, a new observer, a flood with rests, and a node with several threads. The tests are in `cargo test -p anabranch-wire --lib pressure`, and none is expected to fail.
