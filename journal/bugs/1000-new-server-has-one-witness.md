# Bug 1000: a new log server joins by the word of one disk

This bug is **fixed**. It lost acknowledged events. The model for [bug 431](431-lapsed-declaration-comes-back.md) showed it, and an independent test of the ledger found it on real processes.

## How it showed

One log server of three was removed. A second went down, the first one's successor joined, and 40 events were acknowledged.
After a power cut, the third machine returned with an empty disk, and the second with its own. etcd went back, and reads succeeded without the 40 events.

## Cause

A server joined once two others had noted that, or all but one. Among two, that is one, and its disk was lost. The stale registry did not name the new server, so no takeover waited for it.

## Fix

A new server needs witnesses on two machines, or else every server that is not declared lost (`log-server/join.rs`).
No rule for takeovers could do instead, since they see the same as after a plain power cut of two servers.

## Tests

`a_new_server_does_not_join_by_the_word_of_one_disk` lost an entry before the fix. `two_witnesses_on_one_machine_count_as_one` has the machines.
The test that found the bug now gives no verdict, since the writes that it would lose wait, and are not acknowledged.

## Cost

If a cluster has log servers on only two machines and one is down, a new server waits until that returns or is declared lost. [Five older tests](../changed-tests/absent-servers.md) now make that declaration.
