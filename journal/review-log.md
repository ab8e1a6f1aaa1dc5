# A review of the log, its servers and the registry

An independent review attacked the last fixes of bugs [73](bugs/73-no-witness.md), [119](bugs/119-late-server-cannot-join.md), 116, 130 and 103. It found and mended [bug 139](bugs/139-deposed-owner-after-a-restore.md).

## Run

- **A storm before a restore,** on 9,600 seeds, before that repair. Two thirds had five copies. Servers joined, crashed, lost power, were cut off, or were paused with both clocks, and in 2,000 seeds their disks hung.
  Owners changed and the registry restarted. A quarter had no restore: there every takeover ended, every server joined, and nothing was lost. In the rest no takeover went on without an entry.
  No owner outlived its restore, so the storm did not find bug 139. It is not kept.
- **Incarnations on a real etcd of three members.** Some outlasted a frozen leader, a freeze of all three, and restarts of two members. None outlasted a restart of each in turn, or a restore from a snapshot, even beside a member that was left running or behind `etcd gateway`.
  **Behind `etcd grpc-proxy`, one outlasted the restore.** The [deployment guide](../docs/operate/deployment.md#etcd) forbids such a proxy. While the leader was frozen, one check took 5 s to fail.
- With its rule broken, the test of 119's two members fails. So does the test that reads an unfinished roll from every holder.
- For bug 130, a new test keeps the owner of the missing object away after all hosts have stopped. Nothing was put.
- The proof of 73's open case holds for a backup that names no server. The README described the case too narrowly, and a second test now shows the wider form, for which the proof needs one more premise.

## Only read

The wait of bug 116, the room kept for deletions (103), and the first form of the faster surveys (118). No fault was found.

By reading, a new server does not count removed servers among those that made no mark. That could matter if one is started again on a backup that names it.

## Not reached

A whole cluster on etcd, or with five copies. The second form of the faster surveys. The journal's recovery, tokens, and the lists of boots.

## Two tests that depend on the simulator's draws

Both failed once with the repair of bug 139, and passed when other changes had shifted the draws again. Neither was changed, and neither cause is confirmed.

- In `a_deletion_makes_room_though_it_was_decided_before_the_containers_first_answer`, the deletion had no answer. That was put down to bug 136, but failed again after its fix. See [bug 150](bugs/150-no-deletion-without-security.md).
- In `a_running_copy_changes_nothing_once_the_original_has_added_to_the_storage`, the copy's objection stopped a host of the original. The test seems to cut the hosts from storage just as their ten seconds of challenge end.
