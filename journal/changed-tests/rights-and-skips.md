# Tests that changed with rights to one stream, and with a skip's answer

| test | change | why |
| --- | --- | --- |
| the secure `up` in `crates/cli/tests/security/setup.rs` | `--read greetings` was to be refused. Now it is to open that stream, and not `greetings-private`. A misplaced star is refused | A right can name one stream |
| the table in `crates/cli/tests/security/cases.rs` | Two more holders try every call: one with the stream's whole name, and one with a whole name that begins it | The same |
| the skips in `stuck_stages.rs`, `http/groups.rs` and `test_stuck_stages.py` | They also require that a stage's answer does not have `may_be_stored` | [Bug 2322](../bugs/2322-skip-of-an-event-that-a-sink-has-stored.md) |
