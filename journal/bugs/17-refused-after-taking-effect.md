# Bug 17: the command said "refused" after it had taken effect

## How it showed

With stdout on a full disk, `write`, `txn commit` and `stream delete` did their work and exited with 1. A script that believed that would write its events again.

## Cause

A failure to print has no kind, and an error without a kind gave 1. Three siblings had the same fault:

- `client quota` gave the kind of the query with which it shows the result.
- A failure to write to stderr, by a message or by the log, panicked.
- `txn begin` gave the kind of its second call.

## Fix

All that a command does after its change goes through `exit::after_change`, which gives 4. Writing to stderr can no longer panic.

## Tests

`a_command_that_has_taken_effect_and_cannot_print_is_not_said_to_be_refused` in `cargo test -p anabranch-cli --test cli operators::`, and `every_command_that_changes_something_says_so_though_it_cannot_print` in `--test cli commands::`.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read every subcommand and HTTP route, and found two untrue codes, both in `certs`. It gave 1 for a bad second name, after it had replaced the first machine's key.
With its output closed, it gave 0 after making only the first folder. The tests are `certs_is_not_said_to_be_refused_once_it_has_replaced_a_key` and
`certs_makes_every_folder_though_no_one_reads_what_it_prints`, in `--test cli commands::`. See also bug 12.

Only `write --txn`, `txn commit`, `node drain` and `node undrain` were run under faults. `every_command_that_changes_something_says_so_though_it_cannot_print` fails with the old program.
