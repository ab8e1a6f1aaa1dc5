# Older tests changed with zones and the placement of logs

| test | change | reason |
| --- | --- | --- |
| `sim/tests/pipeline/lost_pieces.rs` | expects `Error::EventsLost` where it expected `Error::Damaged` with the word "merged" | A loss marker has an error of its own, so that `salvage` need not read a message. Any other damage now fails the test, as it did before |
| `audit/src/scenario/commits.rs`, `LossIsReported` | accepts `Error::EventsLost` beside `Error::Damaged` | The same |
| `client/tests/edges/damage.rs`, `a_reader_gets_all_the_sound_events_before_a_lost_piece` | expects `Error::EventsLost` where it expected `Error::Damaged` | The same |
| the simulator's `ledger`, `pipeline` and the scenarios built on it | one seed in four has three zones, and there one fault in four strikes a whole zone | The other seeds draw what they drew before |
| the audit's storms | two more kinds of fault, `LoseZone` and `CutOffZone`, and `--zone` at four seeds in seven | The deck is longer, so a seed draws another schedule than before |
| the simulator's fault `old_copy` | waits until `empty_folders` has given the disks back, and then strikes the server's own disk | At `pipeline` seed 40 it put an old disk into one of the empty folders. That server vouched for the logs, and the others joined on theirs. The end of `empty_folders` then replaced all three disks that were in use, which is the loss of every copy. The servers rightly waited for an operator |
