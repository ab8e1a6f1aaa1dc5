# Bugs 426 to 428: races with a swap of storage, a halt and a missed object

These are **fixed**. A review of the design found them by reading. None was seen in a run, and none can happen on one thread.

| bug | what could happen | fix | test |
| --- | --- | --- | --- |
| 426 | Puts were directed to a copy of the storage before the swap was counted, and a quick upload did not look again after its put. An object could so count in a copy that no one had checked. | The swap is counted first, and every upload looks again. | `a_swap_is_counted_before_any_put_can_reach_the_copy`, for the first half |
| 427 | A halted container's state is empty, and its tasks run on for a moment. One could publish an empty manifest, by which other hosts would call incomplete storage whole. | No manifest or verdict is published, and no host is stopped, once the container has halted. Deletions already waited for a barrier, which a halted container refuses. | `a_task_that_outlives_a_halt_publishes_no_manifest_of_the_empty_state` |
| 428 | `check_objects` found that nothing had been missed, and then allowed puts. A miss between the two was overwritten. It was left from [bug 225](225-races-between-a-hosts-threads.md). | It looks again after allowing them. | none, since a thread must be stopped between two statements |

Making `inspect` itself fail after a halt was rejected, since most of its fifty callers pass on what they see only through the log.

## Cost

By reading, each upload, manifest and verdict takes one more check in memory, and no further request. An upload is now repeated if any objection to puts arises while it is under way.
