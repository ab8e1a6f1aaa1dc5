# Bug 63: when the whole cluster is short of CPU, nodes are found sick in turn

## How it showed

Eight hosts and eight log servers shared three cores with 120 spinning processes. With no fault, there were 6 to 13 takeovers in 50 s.

## Cause

A wait is excused only if one end was running for most of it, and a starved process hardly runs. Whoever was unlucky in the last seconds then stands out.

## Fix

Each host already reports how late its own timers are. While most hosts' timers keep being over 5 ms late, the cluster counts as short of CPU, and every node is given a *grace*: 64 times the median lateness, and at most 2 s.
The factor is large because a scheduler favours a process that mostly sleeps, so one with work to do waits far longer than a timer.

A node is found silent in 0.3 s, long before timers can have kept being late. So a host also counts as short of CPU for half a second after any one report in which they were late.

A node is slow only if its delays pass the grace. It is silent, cut off from log servers, or down only after the usual time plus the grace. A host whose connection closes is declared down as quickly as before.

## Tests

In `cargo test --workspace --test sim pipeline::`:

- `nothing_moves_when_the_whole_cluster_is_short_of_cpu` is the reproduction, at its first 120 seeds, which take about five minutes of one core.
- `the_leader_stays_when_it_is_the_first_to_suffer_from_a_shortage_of_cpu` strikes as the shortage begins, and fails without the rule for that.
- `a_host_that_fails_is_replaced_though_the_whole_cluster_is_short_of_cpu` holds the grace to its limit.

The case that showed the bug was run again on real processes, on a machine that was overloaded besides. One run before the fix had 3 verdicts and 3 takeovers, and one after it had none.

## Cost

While the cluster is short of CPU, a host that freezes, loses power or is cut off is replaced up to 2 s later. Writes may then stall for over 3 s: the test allows 4 s. A node whose delays are under the grace keeps its load. The grace lasts for up to 10 s after the shortage.

## What failed on the way

The first fix gave no grace until most hosts had reported three late intervals.

With the second, the reproduction still failed at 2 of its 120 seeds. A host was found slow 5 s after the shortage had ended, by the last complaints of that time.
Only a host's worst lateness was remembered, and when that expired nothing might be left in its place. Each lesser one is now remembered for its own 5 s too.

The rule does not cover a leader that is both flooded with calls and starved, while the hosts are not starved. It is on its CPU too little to be excused as busy, and can be replaced as slow.
An independent check saw leaders replaced in a flood of `OpenStream` on an overloaded machine, before this fix. That may be this case, and was not run again.

## Attempt to break it

An independent review ran the reproduction against the first fix. It failed at 3 of 26 seeds, and at 3 of 63 without any fix. Each time a host was found silent within 1.7 s of the start of the shortage.
The review added the rule for that start, after which 40 seeds of 40 passed. No one else has tried to break that rule.

Only read: late timers cannot put off the replacement of a silent host for ever, since the grace has a limit.
