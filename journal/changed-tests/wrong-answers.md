# Tests changed with the fixes of bugs 153 to 161

| test | change | reason |
| --- | --- | --- |
| `a_number_at_or_below_one_that_is_saved_is_skipped_whatever_its_key_and_its_host`, now `a_number_that_is_saved_is_skipped_whatever_its_key_and_its_host` | After 5, the numbers 4 and 1 must be stored, and their repeats through another host skipped | It required bug 153 |
| `a_writer_that_skips_all_that_is_flushed_skips_a_gap_below_a_flush_from_before_the_first_split`, now `a_gap_below_a_flush_from_before_the_first_split_is_filled` | The same steps and seeds must fill the gap, and the stream is read back | It pinned `skip_through_highest_flushed`, which is deleted |
| `a_writer_that_skips_all_that_is_flushed_skips_a_gap_below_all_that_one_segment_has_saved`, now `a_gap_below_all_that_one_segment_has_saved_is_filled_once` | One opening must store the number, and the other skip it | The same |
| `a_name_whose_openings_each_make_one_append_stays_small_in_a_divided_stream` | The call of that method is gone. Its assertions are unchanged | The same |
| `a_command_whose_counts_cannot_be_known_says_so_and_exits_with_4` | The input's digest is recorded beforehand. Its assertions are unchanged | The command would otherwise wait out the frozen host with its digest, and never lose an append's answer |
| `numbers_that_are_not_acknowledged_count_against_the_quota_until_they_are` | It bounds the name's own bytes, at under 288, where it bounded all the marks at under 300 | Marks with no name took 12 bytes, and take 13 with the empty map of digests. The name is allowed exactly what it was |
| both tests in `slow_s3.rs` | The server answers with the object's true MD5, and the client has dummy keys. Times and sizes are unchanged | An ETag of "1" proves nothing, and that server cannot be read back from |
| `a_witness_in_a_copy_of_a_bucket_does_not_count_once_a_volume_is_kept_to` | Moved to `s3/tests.rs`, against a server on loopback. Its assertions are unchanged | A bucket is no longer any `ObjectStore` |

Tests that build a `JoinGroup` or a `ContainerReport` by hand give `None` for the new field of each.

## An independent check

They are as strict, and nothing is unlisted.
The check itself changed one test that is newer than 9ec11a6. `lines_give_the_same_events_however_they_were_saved` required a Latin-1 line to be stored as it is, and `text_in_any_other_form_is_refused_by_name_and_nothing_garbled_is_stored` now requires its refusal.
