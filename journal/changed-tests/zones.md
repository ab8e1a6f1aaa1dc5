# Older tests changed with zones and the placement of logs

| test | change | reason |
| --- | --- | --- |
| `sim/tests/pipeline/lost_pieces.rs` | expects `Error::EventsLost` where it expected `Error::Damaged` with the word "merged" | A loss marker has an error of its own, so that `salvage` need not read a message. Any other damage now fails the test, as it did before |
| `audit/src/scenario/commits.rs`, `LossIsReported` | accepts `Error::EventsLost` beside `Error::Damaged` | The same |
| `client/tests/edges/damage.rs`, `a_reader_gets_all_the_sound_events_before_a_lost_piece` | expects `Error::EventsLost` where it expected `Error::Damaged` | The same |
| the simulator's `ledger`, `pipeline` and the scenarios built on it | one seed in four has three zones, and there one fault in four strikes a whole zone | The other seeds draw what they drew before |
| the audit's storms | two more kinds of fault, `LoseZone` and `CutOffZone`, and `--zone` at four seeds in seven | The deck is longer, so a seed draws another schedule than before |
| the simulator's fault `old_copy` | waits until `empty_folders` has given the disks back, and then strikes the server's own disk | At `pipeline` seed 40 it put an old disk into one of the empty folders. That server vouched for the logs, and the others joined on theirs. The end of `empty_folders` then replaced all three disks that were in use, which is the loss of every copy. The servers rightly waited for an operator |

## An independent check

The two directed tests of a lost piece are as strict as before. `LossIsReported` is too, though it would be stricter if it no longer accepted `Error::Damaged`.
The storms assert what they did. The pipeline's other seeds do not all draw what they drew before, since a commit interval of 10 ms has been added to their choices.

`old_copy` is narrower, since it no longer strikes while the servers are on empty folders. The case described replaces more than a minority of the disks, which is beyond the promise. The check read the faults, and did not run seed 40.
