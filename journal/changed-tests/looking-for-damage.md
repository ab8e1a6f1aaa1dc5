# Tests of overwrites and of `salvage`

[The design](../looking-for-damage.md) deletes the check of modification times, the command `salvage` and the flag `--accept-stale-registry`. No one else has checked these changes yet.

## Overwrites

| test | change |
| --- | --- |
| The four passing tests of `platform/overwrites.rs` | Gone with that file |
| `an_overwrite_of_an_early_part_during_a_write_of_its_own_is_noticed` | It was an expected failure of that file. It now overwrites a real server's journal during its writes, and passes |
| `a_server_whose_files_get_old_contents_…` and `…_only_in_part_…` | The same faults. They required that the server stop. They now require that it claim exactly the entries that are left, once it has read its journal back, and the first that it has them after a restart |
| `a_standby_with_a_large_location_confirms_no_backup_that_needs_a_lost_file` | **Weaker, with the promise.** It was an expected failure. It now bounds how many such backups there are, and requires that none says its files were seen after the loss |

## Salvages

| test | change |
| --- | --- |
| The three `a_cluster_…_gone_back_takes_nothing_more_and_is_copied_to_a_new_one` | Now in `backups/accepted_losses.rs`, with the same history. They required the events from before the registry's copy. They now require every event, a later stream, no gap, and that every log server refuse the stale registry. That a read-only cluster refuses changes is left to `security/read_only.rs` and `out_of_step.rs` |
| The unreadable piece, the missing objects, and compaction and retention | The same, with the same events required, each with whole logs and with a hole in one. The gaps must be named, where the command had to fail |
| `a_salvage_of_a_sound_cluster_is_refused_…` | Gone. `lost_registry.rs` requires that running servers' folders be refused |
| `a_read_only_cluster_refuses_every_change_even_to_root` | It no longer salvages with a reader's token |
| `truncated_since_backup.rs`, and the added container in `forgotten_since_backup.rs` | The same histories and seeds. An offline backup must have every byte of the events, and the later stream. The order in which nodes start no longer exists, so the test whose added host stays away is gone |
| `a_salvage_finds_the_segments_that_came_after_forgotten_ones` | The same history. An offline backup must have every byte |
| The two holes in `holes.rs` | They used a bare log. They now use a host's, since an offline backup replays it. The later owner then always has acknowledged entries, so the case without any is left to the tests of `ledger/line.rs` |
| `a_salvage_ends_at_a_hole_though_…` | It was bug 1398's expected failure. It passes with `--accept-loss` |
| `a_salvaged_log_whose_beginning_is_missing_…`, `a_log_that_had_three_copies_is_salvaged_whole_with_five` | They required that the log be found again. They now require that it get no owner |
| The two `a_cluster_takes_nothing_more_once_…` | Without `--believe-after`, the log that has gone back now gets no owner. So what needs that log must wait, where it had to be refused. Nothing may succeed, as before |
| `a_container_that_has_begun_does_not_begin_again` | The container was found again once its servers returned. It now stays without an owner, and an offline backup must have every byte |
| `a_registry_that_has_lost_a_mark_is_refused_until_…` | The mark is put back, where the flag was given |
| `an_untiered_event_is_saved_from_its_last_intact_copy_…` | The refusal is required without `--accept-loss`. With it, the gap must be named |
| The audit's `accepted-stale-registry` | Nodes are tried on the stale registry without the flag. An offline backup must have the newest events as well as the oldest, and the folders are not put back before the newest registry is |
