# Bug 97: a log server that starts above a lowered budget stays above it

## How it showed

It was found by reading, during the fix of [bug 43](43-large-event-never-pulled.md). A log server was restarted with a `--budget` below what its journal was using. It kept all its files, and went on filling them with events,
until a second restart at a moment when the journal happened to fit. That broke the promise that the folder stays within its budget and that writers are throttled.

## Cause

Files were deleted only at a start. A start that could not delete enough took the number of files that it found as the budget for the whole run.

## Fix

The budget applies to events from the start, so a server that is above it takes none, and asks its logs to truncate. The writes that free room may still use all the files that it has.
Once the journal fits with its whole reserve, the server writes a manifest without the surplus files, and then deletes them. Nothing is dropped to make room, so the folder is above the new budget until then.

A start also used to delete every free file beyond the budget when the journal only just fitted, which could leave no reserve. It now leaves that to the running server unless half of the budget is free.

## Tests

`a_server_that_starts_above_its_budget_takes_no_data_until_it_fits_and_then_shrinks_without_a_restart`, in `cargo test -p anabranch-log-server --test log-server budget`.

## Cost

Such a server takes no events until enough has been tiered and truncated. If a quorum is in that state, writers wait.

## What failed on the way

Nothing.

## Attempt to break it

An independent review cut the power at 120 moments before, between and after the deletions. The server started each time, kept its entries and shrank
(`a_server_that_loses_power_while_it_deletes_surplus_files_keeps_its_entries_and_shrinks`). It did not try real disks.
