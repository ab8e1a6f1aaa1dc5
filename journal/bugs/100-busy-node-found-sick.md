# Bug 100: a node that one client keeps busy is found sick

It breaks P18 of [the promises](../../docs/promises.md), and lets a token that may only read have others' containers or the lead moved. It is open.

## How it showed

An independent check ran `anabranch-audit scenarios hostile-client --security on --seed 21712` at 274dc29, which has the fix of [bug 63](63-cluster-short-of-cpu.md). Other work kept the machine at a load of about 80 on 32 cores.
Two seconds into a flood of reads from a made-up position, a host was found sick: "its answers took 12ms, where 1.5ms is usual". Its container moved, and came back later.

Before that fix, and at higher loads, the same seed and seed 21115 had the leader replaced during a flood of openings of a stream ("51ms, where 7.2ms is usual"). Seed 21115 passed when its cluster was given more CPU.
Nothing was lost or repeated, and other clients went on.

## Cause

Not established. A node that is busy probably waits longer for a core than its idle peers, and so looks slow beside them. It has not been seen on an idle machine, where it has not been tried.

## Fix

None yet.

## Tests

None yet, but for the scenario.

## Attempt to break it

None yet.
