# A scale is one record, and its epoch is then published

A scale must put its seals behind every earlier merge, and nothing may land in a successor while a predecessor can still
take a write. Otherwise a key's events are read out of order. A leader may die at any point in between.

| option | what a new leader must work out | who waits |
| --- | --- | --- |
| two records: an intent, then the new epoch | which of "drain the carries, create, seal, record" it was in | the scale, for all running carries; commits into its ranges, from before the intent until the second record |
| one record, and commits merge into the unpublished epoch | nothing, but each commit and cut must remember which epochs its answer waits for | only the answers |
| one record, and the *decision* waits for publication | nothing | commits into the scaled ranges, cuts, and the stream's next scale |

The first was the starting design. The second is what `specs/src/commit/` checks (see `commit-model.md`). The third is what
is built. None of the others was built, so this is a choice by reasoning and not by measurement.

With one record, the creations and seals are ordinary orders, which a new leader sends again like any others. Publication is
a counter that reaches zero as their results are logged. There is no procedure to resume.

The third option allows only a subset of the second's behaviours, and the client's answer has to wait for publication in
either. It was chosen because one wait then settles four things that would each have needed code:

- A carry's targets exist, and are in the durable log.
- "Committed" needs only the merges to be done.
- A stream has one unpublished epoch at most, so there is no chain of them.
- The lengths of sealed segments are known, so positions can be compared. A reader may learn of a seal from the host before
  the controller does, and offer "the start of the successors" where "the end of the predecessor" is committed. A mismatch
  during a scale therefore waits, and is only then a conflict.

The price was that carrying started after the seals. That [proved too high](carrying-ahead.md), so the creations now have a record of
their own before this one. It changes nothing that a commit or a client can see, so there is still no procedure to resume. The models do not check this wait for deadlock. It cannot
be part of a cycle, because publication waits only for orders, and those wait for nothing in the controller.

## Starvation

Since a scale does not wait for carries, it can make one useless, and a run of scales could do so for ever. So a commit that has
been overtaken once holds back that stream's next scale, and at publication commits are woken before scales. With the rule
taken out, `scales_without_pause_and_commits_with_pulls_do_not_starve_each_other` fails. With it, no transaction takes
half a second during 300 scales in a row.

## What a commit costs

A commit was to be one round of verifying, one log write and one round of merging. The receipt's record is not sent by itself:
it goes in the decision's entry, or at the next tick. The record of merges done is not waited for, since a host's answer proves
that the decision is durable. In simulation a commit takes 5.27 round trips, of which one is the call itself and one the container's
own log write.

At 300 commits a second over 80 containers, that would be 48,000 calls a second. So calls are paced: at once while they are under 4,000 a
second, and otherwise in rounds. This was measured with a real controller and log servers, and a throwaway program that stood
for hosts which answer at once and committed 300 pieces each time. Each figure is one 20 s run on loopback, on a 32-core machine
with a load average near 100, so the latencies are rough.

| containers | pacing | calls a second | controller's cores | commit p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 80 | none | 36,655 | 0.55 | 7 ms | 86 ms |
| 80 | 4,000 | 3,897 | 0.19 | 65 ms | 86 ms |
| 8 | none | 3,895 | 0.18 | 3 ms | 11 ms |
| 8 | 4,000 | 3,814 | 0.17 | 3 ms | 14 ms |

Between machines a call costs several times what it does on loopback, so the rate is set with room to spare. It is `host_calls_per_s`.
[Vouchers](wide-commits.md#no-round-of-verifying) have since taken the place of verifying in most commits, and the rate is now 2,000.
