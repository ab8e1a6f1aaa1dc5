# Older tests that changed with makers, held objects and foreign objects

| test | change | reason |
| --- | --- | --- |
| `a_copy_of_whole_disks_that_takes_the_place_of_a_stopped_original_deletes_nothing_from_its_storage`, `a_copy_of_whole_disks_spares_the_object_that_the_original_stored_just_before_it_stopped` | No longer expected to fail. | Bug 74 is fixed. |
| `quick_rolling_restarts_that_begin_with_the_hosts_never_hold_deletions_up`, `a_whole_cluster_that_starts_five_times_on_storage_that_takes_no_puts_deletes_what_is_not_needed` | No longer expected to fail. | Bug 114 is fixed. The controllers keep running in both, so neither has a break. |
| `deletions_that_wait_for_a_put_are_named_and_an_operator_can_release_them`, `spares_that_have_been_used_are_replaced_once_the_storage_takes_puts_again` | Replaced by `a_claim_on_storage_that_takes_no_puts_counts_once_it_takes_some_or_if_the_challenge_is_skipped`. | There are no spares, and their restarts hold nothing up. The new test has a real break, requires the exact held bytes in the status, and has both ways out. |
| `an_original_whose_objects_a_copy_has_deleted_names_them_and_gives_no_wrong_answer` | The copy is claimed first. | An unclaimed copy deletes nothing. The assertions are the same. |
| The helper `claim_storage` in `running_copy.rs` | It also makes the claim of boots. | It does what the command does. |
| `each_cluster_collects_…`, in `shared_folder.rs` | The half-written file is named after a real maker. | A file of an unknown maker may be another cluster's, and is kept. |
| `await_empty_store`, in the storms | It claims the storage if at least half of the log servers have restarted or been lost. It also requires that no object was taken for a foreign one. | Only then can there have been a break. In any other run, a held object is still a failure. |
| The hosts of `Deployment` | One may stop with `Error::Damaged` once a scenario has said that it started a copy. | No older scenario says that. |
| Unit tests of objects, plans and the inventory | They build a `Maker` where they built an `OwnerEpoch`. A block under another nonce must also count as damage. | The types changed. |
| `freeze_the_owner`, in `frozen_owner.rs` | Its setup finds the second owner's objects by `-2_` in their names, and not by `-2` at the end. | The nonce follows. |

## An independent check

The final assertions for bugs 74 and 114 are unchanged. `await_empty_store` is weaker, as the design is: it claims the storage after any restarts of half the log servers, even one at a time, so a storm no longer notices objects that are held without a break. The rest are as strict, and nothing is unlisted.
