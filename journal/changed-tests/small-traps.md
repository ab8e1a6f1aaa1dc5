# Tests that changed with [the small traps](../small-traps.md)

| test | change | why |
| --- | --- | --- |
| the secure `up` in `crates/cli/tests/security/setup.rs` | `--read greetings` was to be refused. Now it is to open that stream, and not `greetings-private`. A misplaced star is refused | A right can name one stream |
| the table in `crates/cli/tests/security/cases.rs` | Two more holders try every call: one with the stream's whole name, and one with a whole name that begins it | The same |
| the skips in `stuck_stages.rs`, `http/groups.rs` and `test_stuck_stages.py` | They also require that a stage's answer does not have `may_be_stored` | [Bug 2322](../bugs/2322-skip-of-an-event-that-a-sink-has-stored.md) |
| `events_laid_end_to_end_come_back_as_written`, `security::containers`, the simulator's `compaction::deletions` and `pipeline::wrong_clocks`, and the fuzzer's `values::event` | They encode with `encode_copy`, and keep every time | `encode` refuses a time after the year 9999 |
| the fuzzer's first event in `names.rs` | It has `stored`, so that its time is still accepted | The same |
| `an_oversized_event_stops_the_writing_and_keeps_what_came_before` | The message must name the line too | A row of CSV is not at its event's number |
| the refusal of a sink's empty rows, in `sinks.rs` | The error must name `group reset` too | Nothing tested that it names its cure |
