# Bug 1260: once etcd was lost and a node had stopped, acknowledged events could not be got back

It had been known since [the rebuild of a registry](../rebuild.md) was taken out.

## How it showed

A cluster acknowledged 100 plain events and a commit of 100 more. Every node was killed, and the registry's folder was deleted. `salvage` printed none of the 200 events.
With an old snapshot of etcd it gives events, but no unmerged commit, no group's position or state, and no named writer's numbers.

## Cause

Only the registry says which ledgers make up a log, and no log server starts without it.

## Fix

`anabranch backup offline` reads the log servers' folders, and copies each log into a cluster within its own process. Real owners take the logs over, finish merges and compare orders. An ordinary backup is taken of that.
Unlike the rebuild, it changes no format, and nothing of the old cluster. It refuses if two folders are missing or damaged, if the marks show an uncounted server, or if a log has a gap.

## What failed on the way

- Seed 121 of `offline-pipeline` had a container that had begun and had no entry. The controller's log now says which containers there are.
- Seed 531 had unacknowledged entries after a hole that a roll had left. `ledger/line` has the rule, which [a salvage lacked too](1390-salvage-and-holes.md).
- The command once panicked with "this keeps the watch running". The inferred cause is that the runtime's shutdown dropped a task under another, so it is no longer shut down. That was not reproduced.

## Tests

`offline-pipeline` passed seeds 0 to 1,499 under the pipeline's checker, without its check of stages. `offline` passed seeds 0 to 559, and judges a stage's position, state and output, and named writers' replays.
In 35 of those runs a storm had left so many disks in doubt that the command refused. With `--accept-loss` nothing was missing.
`sim/tests/backups/offline.rs` has the refusals, and `cli/tests/backups/lost_registry.rs` follows the runbook. A killed cluster of release 0.2.0 with 338 MB of events was restored whole.

## Cost and limits

Tokens and quotas are lost. All folders and all containers' indexes must fit one machine, and no large cluster has been tried. One missing object fails the whole backup.
A wrong `--security` goes unnoticed.

## Miscounts and old copies

The backup could lack the last events, with no sign, if the operator miscounted the servers or gave old copies. `offline/census.rs` now decides.

- The [keepers'](../keepers.md) files name the keepers and every ledger's servers, so no count is needed. Closed ledgers count too, since an empty open one shows nothing of the end of the one before.
- If some folder has a ledger that the keepers do not list, as with an earlier release's, a count is demanded, and the command says that the result rests on it. Folders of this release with no keeper among them are refused.
- No program can tell an old copy from a server that stopped then. So each batch of a journal now ends with its time, in what was padding. An event was on two servers, so the backup is whole up to the second oldest folder's last batch. The command prints that, where it used to say "as of" the present.

A time beside the mark was rejected: marks stop when etcd does, which is just when this command is used. An idle server's time is early, so the stated time errs on the safe side.
The tests are `the_folders_say_which_servers_are_missing_without_a_count`, `no_count_makes_up_for_the_keepers_files` and `old_copies_are_called_whole_only_up_to_their_own_time`. None has an earlier release's folders.

Later tests found [bug 1396](1396-offline-backup-of-read-only-folders.md) and [bug 1397](1397-offline-backup-misses-a-lost-end.md).
