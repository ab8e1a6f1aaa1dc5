# Tests that changed when objects came to be listed in the log

An object used to count only once the registry's manifest named it. It now counts once its container's log lists it ([bug 113](../bugs/113-index-fills-without-the-registry.md)).

| test | change | reason |
| --- | --- | --- |
| `nothing_is_put_into_a_copy_that_lacks_only_what_a_container_tiered_without_the_registry_before_it_was_lost`, and `…_a_crowded_container_tiered_without_the_registry` | They now require that the objects did count, and that no other container puts anything. Before the audit, they require that the cluster is not called whole, and then copy the missing objects in. | Their main assertion held only because nothing was tiered without the registry. Their last step relied on that too, since it never finished the copy. **That step is no longer shown:** a copy that lacks what was put during an outage of the registry must now be finished, like any other copy. |
| `events_in_an_object_are_neither_acknowledged_nor_vouched_for_until_the_log_has_their_record` | The log servers are paused at the moment when the record is applied, and no longer before the write. The assertions are the same. | The record now follows a durable listing, so with paused servers it would never be made. |
| `a_replaced_owner_whose_object_has_been_collected_does_not_call_its_events_lost` | The owner is cut off at the moment when the record is applied, and no longer before the put. The assertions are the same. | The same. |
| `what_is_paged_out_to_the_log_is_read_merged_and_tiered_by_the_same_owner_or_the_next` | It is now `what_is_written_without_the_registry_…`, with the same load and audits. It requires objects where it required pages, and its late power cut follows the first manifest, where it followed the first object. | Nothing writes pages to the log. `cargo test -p anabranch-host --lib log_pages` and the upgrade's `paged-log` fixture still read them. |

`an_object_that_is_listed_long_after_a_copy_without_it_was_swapped_in_does_not_count` is unchanged, but a cut from the registry no longer delays a listing. `an_object_whose_listing_becomes_durable_long_after_…` delays it with a cut from the log servers.

## An independent check

The two tests whose fault comes later are as strict as before. The other rows are each **weaker in one respect**.

- The tests of an unfinished copy have a stricter main assertion, which could hold vacuously before. They no longer show that every event survives the loss of the objects that were put without the registry. The product has given that up.
- `what_is_written_without_the_registry_…` is as strict for what is written today. But pages that 0.1.0 left in a log are still read, and this test no longer takes them through merges and power cuts.
