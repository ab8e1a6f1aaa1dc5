# Older tests that backups changed

- `security/every_call.rs` and `cases.rs` list the new calls, as they require of any.
- `security/read_only.rs` counts `GetAncestors` among the calls that change nothing.
- `log_hazards/scene.rs` gives a roll call its new field.

No check, limit or seed has changed.
