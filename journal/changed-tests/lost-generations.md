# Tests that changed with the heirs of lost generations

[Bug 410](../bugs/410-second-use-of-a-name-is-skipped.md) has the design.

| test | change |
| --- | --- |
| `a_generation_that_began_after_the_backup_is_not_called_forgotten` | It required that forgetting a lost generation ends the current one, which is bug 411. `each_lost_generation_is_replayed_once_and_no_forgotten_one_returns` replaces it, and requires a refusal. |
| `a_replay_without_a_generation_is_not_skipped_after_a_lost_forget` | It was expected to fail, and wanted the replay stored at once, which would end the earlier use unasked. It now requires a refusal, and that the replay is stored once after the advised steps. |
| `a_generation_of_a_later_stream_is_not_called_forgotten` | Its function is gone. `a_generation_is_lost_whether_its_history_counted_higher_or_lower_than_this_one` has its cases. |
| `a_registry_that_is_bound_to_one_backup_refuses_another` | Its binding differed in its folder too, so it passed without the comparison of backups. Now only the backup differs. |

An independent review, by reading, found them stricter, except that only a unit test now refuses to forget a generation far ahead.

## When heirs were removed

By [the new rule](../lost-generations.md), these tests can no longer resume a lost generation. Each now requires that refusal, opens the name, and requires the same events in the stream as before.

- `each_lost_generation_is_replayed_once_and_no_forgotten_one_returns`
- `generations_of_a_lost_stream_are_replayed_once_into_its_replacement`
- `a_forget_before_the_replay_does_not_end_a_lost_generation`
- `a_lost_generation_stays_forgotten_once_its_stream_is_replaced`, whose name now says `refused`

`a_name_that_one_container_has_forgotten_is_restored_in_none` required an empty result. It now requires that no writer lives, and that the generation is listed as not lost.

`test_a_named_writer_resumes_only_the_current_generation` now requires the exact exception, and that a forget spares a later use.
`a_generation_is_lost_whether_its_history_counted_higher_or_lower_than_this_one` now checks how a generation is classed, where some cases checked the error.

An independent review, by reading, found that last one slightly narrower, and the others as strict or stricter.
