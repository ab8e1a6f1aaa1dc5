# Bugs 1600 and 1601: snapshots take the names of log servers that are cut off or paused

Bug 1600 is **fixed**, and bug 1601 is **open**. An independent test of the fix for [bug 1450](1450-namesake-disowns-a-running-server.md) found them, on real processes.

## How it showed

Three running log servers were cut off from etcd. Snapshots of their disks were started under the same names, reached etcd, and took the names. After `declare-lost`, a read lacked 40 of 80 acknowledged events.

## Cause

- A start took any error of its second call for the denial that a copied cluster's original gives. But a server without the registry denies every new caller in the same words.
- A snapshot passed for the disk that the server last ran on, however far behind its mark it was. So it did not wait for the others to vouch for the logs, as an empty folder does.

## Fix

- Once its namesake has answered, a start writes a nonce to the registry. It goes on only if the namesake reads its own registry and does not find that (`log-server/twin.rs`).
- A journal that ends before its mark waits as an empty folder does. A server that waits answers no one, so snapshots cannot vouch for each other.

The tests are `a_snapshot_does_not_take_the_name_of_a_server_that_runs_without_the_registry` and `snapshots_that_are_behind_their_marks_wait_while_their_servers_are_paused`.

## Cost

A copy's log server does not start while it reaches an original that has no registry. A disk that has lost its end by damage looks like a snapshot, so it too waits for the others, or for `declare-lost`.

## What is left

A snapshot that is as new as its mark, and whose original is silent, looks just like a restart after a power cut. If most of a ledger's servers are replaced so, what the originals stored after their last marks is lost.
[Keepers](../keepers.md) do not help, since most of their disks are then old too. A start on another address or folder could wait for the operator's word, but so would every copy and move of a whole cluster, and a clone that keeps both would still pass.
