# Bug 7: a takeover went on from a stale registry

## How it showed

In the simulator, with six log servers of which three were idle, the registry was put back by a minute. The log's own servers answered
the next owner 15 ms later than the idle ones. The takeover went on, with 2 of 62 acknowledged entries.

## Cause

A takeover compared the registry only with the servers that had answered its survey, which ends after 10 ms if it has enough answers.
The answer to a fence carried no mark, and an idle server knew nothing that could show the registry to be old.

## Fix

The answer to a fence says what the registry has confirmed to the server, as the answer to a survey does. A process remembers the latest of
these from every server (`ledger/witnesses.rs`), and a takeover checks them all. Idle servers are witnesses too: see [bug 8](08-roll-on-a-stale-registry.md).

A sibling, found by reading: a node's registration began with a write that expected no record. A late copy of that write brought back a
node that had been removed. It now reads the record first. A late copy of a node's very first registration could still do so,
which is [bug 75](75-late-first-registration.md).

## Tests

- `cargo test -p anabranch-sim --test sim log_hazards::stale_registry::`
- `cargo test -p anabranch-sim --test sim log_hazards::restore_storms::`, which draws 150 restores beside idle servers.
- `cargo test -p anabranch-registry --test registry a_late_copy`

## Cost

The protocol changed: `Tail` and `Holdings` carry `ConfirmedMarks`. A takeover makes no more calls than before.

## What failed on the way

Nothing.

## Attempt to break it

An independent review looked for a false "stale registry", and found none. By reading: no mark is deleted or lowered, a list is one linearizable read in etcd,
the embedded registry shows only what it has saved, and each check notes what it expects before it reads. On real processes, with three members of etcd and five log servers,
one or two members were frozen or killed 46 times in 150 s, mostly while another node was frozen or restarted. No node exited, and a reader got as many events as the 859 commits had.

It got a takeover to go on from a stale registry when none of the running log servers was a witness. That is [bug 73](73-no-witness.md), which has since been fixed.
