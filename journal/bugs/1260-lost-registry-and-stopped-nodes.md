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
Since there are [keepers](../keepers.md), the folders name those and the members of open ledgers, and a count that leaves one out is refused. With the folders of earlier releases, too low a `--log-servers` goes unnoticed if a folder is also counted as missing, or the omitted servers made few marks. So do old copies of all the folders, and a wrong `--security`.

Later tests found [bug 1396](1396-offline-backup-of-read-only-folders.md) and [bug 1397](1397-offline-backup-misses-a-lost-end.md).
