# Bug 431: a declaration that has lapsed comes back with a stale registry

This bug is **open**. It loses acknowledged events. An independent test of the ledger's durability found it, on real processes.

## How it showed

The log server on m1 was declared lost. Then m3 went down, m1's server returned with its disk, and 40 events were acknowledged.
Both m1 and m2 lost power, m2 returned with an empty disk, and m3 returned with its own. Reads succeeded without the 40 events, and writes went on. Without the declaration, the cluster waits.

## Cause

A takeover that has no witness of the registry does not wait for a server that is declared lost (`await_enough_servers` in `ledger/witnesses.rs`).
It reads the declaration from the very registry whose age is in doubt, and that had lost the server's return.
