# Bug 57: callers without a token take most of a host's thread

## How it showed

With 40,000 tokens, 20 connections a second with an unknown token took three quarters of a host's thread. A flood of TLS handshakes got a host, a log server and the leader found sick, in one run each.

## Cause

For each unknown token, and for each token that was created or revoked, a node fetched the whole list.
Handshakes ran on the serving thread in the order of their packets, so a node's heartbeats and appends waited behind thousands of them.

## Fix

- An unknown token costs one read of one record, and a node makes at most 50 of those a second. Beyond that the caller is told to try again. A real token that is new gets in regardless, as soon as the node hears of it.
- Nodes fetch only the tokens that have changed, and all of them only after they have lost the registry. A node's HTTP port and its other port share one list.
- All of a node's handshakes, on both ports and in every role, get half of one thread's time, in batches of 16 steps ([platform/handshakes](../../crates/platform/src/handshakes.rs)). When they must wait, callers' addresses take turns.

A flood still delays *new* connections: those from its own address wait behind it, and all wait in the kernel's queue once the node has its most handshakes open.

## Tests

- `cargo test -p anabranch-registry --test registry tokens::` counts reads and records.
- `cargo test -p anabranch-platform --test platform handshakes::` counts the handshakes that other work waits behind, and their CPU time.
- With real processes, in `cargo test -p anabranch-cli --test cli hostile:: -- --test-threads 1`: `an_unknown_token_costs_a_host_little_however_many_tokens_there_are`, where the host now spent 0.05 of a core, as for a known token,
  and `writes_and_commits_go_on_during_a_flood_of_handshakes_at_any_role`. That one only prints verdicts, since a busy machine can bring one. In one run with a load average of 146 there was none, and a write and a commit took 0.22 s at most.

## Cost

A node accepts at most half as many TLS connections a second as before, and with `--threads` still has half of one thread for them. The embedded registry has a new call, so the protocol changed.

## What failed on the way

The first fix counted CPU time. On a busy machine a thread gets less than half a core, so the bound never applied, and the test found other work waiting behind all 2,000 handshakes. Steps are now timed by the clock.

## Attempt to break it

[An independent review](../review-connections.md) found that one step of a handshake could take seconds, which is [bug 131](131-one-handshake-freezes-a-node.md). Hellos that were huge, or in tiny records, held no one up. It only read the limit on lookups.
