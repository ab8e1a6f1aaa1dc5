# Bug 2654: keepers' files that outlived a return to 0.3.0 ruined the next upgrade

This bug is **fixed**. An independent test found it.

An upgrade was given up, and one folder was put back over the top, so `keeper-a` and `keeper-b` stayed. After the next upgrade no event could be read in 24 runs of 24, and in 9 the cluster served as if it were new.

The files' set outranked the upgrade's first one, as in [bug 2651](2651-keeper-brings-a-copys-records-home.md). No server had the ledger that their record named, so it ended at its checkpoint, and a replay that met no snapshot gave a blank state.

Files whose last writer neither the manifest nor the registry knows are now ignored, by a start and by an offline backup. A replay that begins at a checkpoint and finds no snapshot makes the cluster read-only, and serves nothing. See [One history](../one-history.md).

The tests are `a_keepers_files_that_are_left_over_from_another_history_are_ignored` and `a_log_that_has_no_snapshot_at_its_checkpoint_is_not_replayed_to_a_blank_state`.
