# Bug 2531: a CSV header in another order was stored as a row

It is fixed, and was in no release. [An independent test](../testing-the-last-changes.md) found it.

## How it showed

Two files were joined, with the headers `card,amount` and `amount,card`. The second header became an event, the rows after it had their amounts as keys, and the command exited with 0.

## Cause

Only an exact repeat of the header was recognised.

## Fix

A row that has every column's name in another order is refused. `a_bad_row_is_named_by_its_line_and_only_the_rows_before_it_are_stored` tests it. A second header with other names still passes for a row.
