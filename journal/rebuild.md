# Rebuilding a lost registry

This was built and then [taken out again](#taken-out-again). At 3f2fa2d7, docs/runbook.md has the procedure, and crates/rebuild has the steps.

## Decisions

- **Every log server must answer, or be named as lost.** A log may have moved to any two of them. So each keeps a roster of the others, and a new one joins only once its witnesses have stored it.
- **Logs are replayed before anything is changed.** Only their states show which entries and objects they still need, and whether the containers' orders are the controller's.
- **No owner is fenced.** A log server shows its disk only after a restart, and a ledger is bound to its members' boots.
- **Each disk stores the registry's generation.** Marks alone cannot tell the registries apart, since a rebuild skips marks. The storm found a running controller that took a half-made registry for its own, so the fork guard compares generations too.
- **Log servers keep a copy of the tokens' hashes and the quotas.** Otherwise every client of a secure cluster would need a new token.

## Limits

- Disks that lack only their last few seconds go unnoticed. So do disks that have all gone back together, if nothing has been tiered since.
- Hosts' drains and a strict claim on the storage are lost.
- The first host to return may be given every container, and they then go home one by one.
- A log that cannot be replayed is refused even with `--accept-loss`.

## Runs

| run | result |
| --- | --- |
| The `rebuild` storm, seeds 0 to 99 | All passed. An earlier run had found the fault in the fork guard |
| The `restore` storm, seeds 0 to 99 | **Seeds 49 and 84 fail**, since objects remain after every stream is deleted. On an earlier build, seed 21 differed from run to run, for an unknown reason. It stalled when its two storms took three of five log servers between them |
| The runbook's commands on real etcd, with and without security | Both tests passed |
| The audit's `lost-registry`, seed 1, without security, at a load average of up to 200 | **Failed** after two rebuilds. Every host was overloaded, a container did not return home, and so `node wait` did not end. That looks like bug 300, whose fix the build lacked. The stages were left unfinished |
| The same, with security | All five rebuilds finished, and the clients went on. It timed out before the record was judged |
| The same without security, on eight quiet cores, for 90 s | Three rebuilds finished. It was stopped before the record was judged |
| Seeds 1 and 2, both ways, at a load average of over 200 | **All four failed** before their first rebuild |

So the audit has yet to give a clean verdict on a rebuild. A run needs about 150 s on a quiet machine.

## An independent reading

It covered the guard against forks, the rebuild, and most of backups, and found no lost, repeated or reordered event. It did not cover a container's part in a backup, a promoted cluster's collection of garbage, or the refusal of positions after the cut. These findings are open, and have no tests:

- A token that was revoked just before the loss works again, since the log servers' copy is made up to 33 s later. A revocation should wait for two of them.
- A rebuild that pauses while another finishes can overwrite a later revocation.
- A cluster with five copies is recorded with three, if `--copies` is left out.
- A log server whose budget was barely enough for release 0.1.0 refuses to start, and names the budget that it needs.
- A log server on a full file system does not say that it cannot store its list of peers.
- After one loss of the registry, the simulator's supervisor excuses every refusal to start.

## Taken out again

The rebuild was added in 3f2fa2d7, and removed in the commit that added this section. No audit of it had given a clean verdict, the findings above were open, and it failed an older test:
with 80 log servers that are asked for marks, each read 72 records a second from the registry, where 4 are allowed. Every such request made the server read all the marks.

Two other tests failed on that tree (f8ecfc88). Neither is traced, and neither need be the rebuild's doing, so other draws may only hide them:

- Seed 242 of `pipeline` left objects undeleted after a power cut, with two of four log servers not answering. It has since been [traced](fresh-seeds.md#every-failure), as have seeds 49 and 84 above.
- `a_full_cluster_recovers_though_its_hosts_have_hiccups_meanwhile` moved one container in 600 pauses of 200 ms. That was [bug 715](bugs/715-blamed-for-a-peers-pause.md).
