# Tests that changed when a restore began to lock names and suspend tokens

[The decision](../locked-after-a-restore.md) changes the runbook on purpose. No seed, limit or fault has changed.

| test | change | why it is as strict |
| --- | --- | --- |
| The four of bugs 407, 640, 1042 and 1043 | They have lost their marks, and require the refusal. Those of 407 and 1042 then replay by generation, and compare the whole stream | stricter |
| `a_replay_without_a_generation_is_not_skipped_after_a_lost_forget`, `a_later_use_that_begins_with_the_same_event_is_not_skipped` | The refusal comes at the opening, and not at the write. Monday is replayed by its generation | The same streams must result |
| `an_event_that_was_stored_since_the_restore_is_not_taken_for_the_backups` | It opens by generation | The same assertion |
| `a_first_event_is_not_restored_where_the_backup_has_none_of_its_writers_numbers`, and the mutants `first-event-is-not-compared` and `one-first-event` | removed | The hashes are gone |
| `generation_model.rs` | It also opens and forgets without a generation, drawn from a generator of its own, and forgets the backup's use before its replay | stricter |
| Five tests in `restores/mod.rs` of which tokens a restore has | They keep the tokens | Otherwise a suspension would hide a token that should be missing or revoked |
| The `restore` and `offline` storms | One branch's tellers give generations, and the other's unlock their names. Tokens are kept, or else must be refused and are then resumed. A scribbler forces a forget when its name is locked | A scribbler may now never open a use that has a restored note. Before, it only had to be refused if its key differed |
| The audit's `lost-site` | By its seed, the standby has both flags, or the operator lifts the locks with the issued token, or the tellers give generations | The same comparison of deposits and balances |
| The tests of the runbooks in `cli/tests/backups`, and of released backups in Python | They lift the locks as the documents say | The same assertions |
| The tour of the HTTP API | It also opens by generation, and unlocks | stricter |
| `a_restore_refuses_waiting_nodes_of_the_last_release_and_leaves_their_records_readable` | Its last line expects the roll call in today's format | This follows from the upgrade with a stop, after which no old format is written. The refusal is checked as before |
