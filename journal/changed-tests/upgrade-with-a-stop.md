# Tests that changed when the upgrade to 0.4.0 took a stop

[The decision](../upgrade-with-a-stop.md) ends writing old formats and speaking to 0.2.0.

| test | change | why it is as strict |
| --- | --- | --- |
| `test_released.py`, all | They run on the fixtures of both 0.2.0 and 0.3.0. Bug 1043's runs only on 0.2.0, as before | More cases |
| `test_a_killed_cluster_is_whole_and_is_backed_up_before_and_after_finalising`, and the standby's test | Renamed. They start without `--finalise`, and expect today's version of a backup at every stage | Every check of events, state and restores stays. Only the demand to write 0.2.0's version is gone, with that promise |
| `a_node_that_is_too_old_or_too_new_is_told_what_to_do_and_writes_nothing` | A node that is too new must advise `anabranch upgrade`, not one release at a time | It must still refuse, and write nothing |
| `another_openings_scattered_numbers_are_kept_unless_the_room_is_needed` | It fills the container under a doubled limit, where it used the rule of 0.2.0 | The same room is taken, and its assertions are unchanged |
| `a_cluster_that_the_release_is_still_running_is_not_upgraded` | Its body is shared with a test for protocol 20 | The same steps |
| `the_frozen_schemas_have_exactly_the_released_fingerprints` | Protocols 18 and 19 are gone, and the five schemas of 0.3.0 are pinned | No stored schema has changed |
| The table of rights, and the fuzzer's calls | `TakeBackupCut` is gone. The fuzzer makes `BeginBackupCut` in its place | That call had its own row already |
| `formats_of_the_last_release_are_spoken_if_this_build_can_run_beside_it` | It only builds the translator | Its assertion tied the protocol to `OLDEST_LEVEL`. `upgrade::old_clients` now shows that the protocol is spoken |

## Review (model-labelled)

A reviewer who wrote none of these read their diffs. They are as strict, and those of `test_released.py` and of a running old node are stricter. Three things are weaker or were not listed:

- The demands to write 0.2.0's formats and to speak its protocol are gone, with those promises. `formats_of_the_last_release_can_be_read_and_written` lost its second half for the same reason.
- `another_openings_scattered_numbers_are_kept_unless_the_room_is_needed` fills until numbers are evicted, and no longer until an append is refused. Its last assertion still fails unless the container is full.
- The audit's rolling upgrade names the releases 0.4.0 and 0.5.0, and is otherwise the same.

The real 0.3.0 was also upgraded under its own clients: with nodes paused or cut off, with the command and the first starts killed, and with old nodes that went on acknowledging writes.
Its backup was restored, and so were offline backups of two and of three of its folders. No acknowledged event or commit was lost or repeated, and a stage's counts were exact.
