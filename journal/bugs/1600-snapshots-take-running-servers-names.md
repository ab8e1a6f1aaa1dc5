# Bugs 1600 and 1601: snapshots take the names of log servers that are cut off or paused

Both are **fixed**. An independent test of the fix for [bug 1450](1450-namesake-disowns-a-running-server.md) found them, on real processes.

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

## Bug 1601

A snapshot that is as new as its mark, and whose original is silent, looked just like a restart after a power cut. An original that has lost etcd makes no marks, so it may have stored any amount since.
[Keepers](../keepers.md) do not help, since most of their disks are then old too.

The rule is that **a start is a restart only on the last process's own host, once that process has let go of its address.**

- On another host the disk counts as old. The others must vouch for every log, and its lineage ends, so that it cannot vouch for the next snapshot.
- On the same host it waits until a call to the address comes to itself, or fails at once if the port has changed. That covers a clone which advertises its original's address.
- `--moved-from HOST` is the operator's word for a move. It names the old host, so a flag that stays in a unit file, or is cloned with it, does nothing later.

| rejected | why |
| --- | --- |
| A refused connection from another host as proof | A firewall refuses too, and a stopped original may have the later disk. |
| The folder's identity | A snapshot of a block device keeps it, and a copy of a stopped server's files does not. |
| `declare-lost` as the operator's word | A takeover could end its ledger between the declarations and the starts. |
| Counting a silent own address as an old disk | Each restart behind a slow name server would use up the one disk that may fail. |

The tests are `snapshots_that_are_as_new_as_their_marks_wait_while_their_servers_are_silent`, `a_snapshot_that_the_others_have_vouched_for_does_not_vouch_for_the_next` and `a_stopped_cluster_moves_to_other_hosts_on_an_operators_word`.
On real processes too, three such snapshots waited while their originals were cut off, and were refused once they could reach them. Nothing was lost.

## What no rule can see

A snapshot that has taken over its original's address, so that calls to that address reach it, still passes if it is as new as its mark. That is the loss of a disk, and most copies of an entry must not be lost.
