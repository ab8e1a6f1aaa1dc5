# Bug 2651: a log server that had run with a copy's registry took the original's logs back

This bug is **fixed**. An independent test found it.

## How it showed

One log server of five, a keeper that held no entries, ran for five seconds with a copy's `--registry`, and was then put right. After the next takeover a read succeeded without 40 of 80 acknowledged events.

## Cause

A start checked marks and ledgers against the registry, and a server that is only a keeper has neither. Its keeper's files were taken as they were.
Their set had the higher number, so the server gave it to all other members, with its records. Those had the later claims, so takeovers preferred them to the registry's.

## Fix

A start judges the files by the boot that wrote them and the owners that they name (`keeper/provenance.rs`), and refuses another history's. [One history](../one-history.md) has the rule and the options. It costs one read of the registry at each start.

## Tests

`other_histories::a_keepers_disk_from_another_history_is_refused_and_left_unchanged`, the storms beside it, and the model's `a_keepers_files_from_another_history_replace_the_log_unless_they_are_refused`.
