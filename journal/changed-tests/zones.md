# Older tests changed with zones and the placement of logs

| test | change | reason |
| --- | --- | --- |
| `sim/tests/pipeline/lost_pieces.rs` | expects `Error::EventsLost` where it expected `Error::Damaged` with the word "merged" | A loss marker has an error of its own, so that `salvage` need not read a message. Any other damage now fails the test, as it did before |
| `audit/src/scenario/commits.rs`, `LossIsReported` | accepts `Error::EventsLost` beside `Error::Damaged` | The same |
| `client/tests/edges/damage.rs`, `a_reader_gets_all_the_sound_events_before_a_lost_piece` | expects `Error::EventsLost` where it expected `Error::Damaged` | The same |
| the simulator's `ledger`, `pipeline` and the scenarios built on it | one seed in four has three zones, and there one fault in four strikes a whole zone | The other seeds draw what they drew before |
| the audit's storms | two more kinds of fault, `LoseZone` and `CutOffZone`, and `--zone` at four seeds in seven | The deck is longer, so a seed draws another schedule than before |
