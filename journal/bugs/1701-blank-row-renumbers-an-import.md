# Bug 1701: a blank row renumbered an import that 0.2.0 began

## How it showed

Release 0.2.0 stored a row of only separators, such as `,`, as an event with a number. Later releases skip it, so every later line has a number that is one lower.
A resume of the whole file is refused, since its digest differs. A resume of a part with `--unchecked` skipped the first new line as stored already, and succeeded.

## Cause

`--unchecked` trusts that a line has the number which it had before. The user can vouch for the lines, but not for how a release counts them.

## Fix

A number that may be used is not taken on trust once the input has had such a row. The error names the row, and says how to go on.

Giving the row a number again would have renumbered the imports that 0.3.0 began. The store does not record which release used a number, so neither count can be chosen safely.

## Test

`an_import_that_gave_a_blank_row_a_number_is_refused_and_loses_no_later_line`. It stores the events of 0.2.0 through `--json`, and does not run that release.

## Cost

An unchecked resume of an import that a later release began is refused too, until such rows are taken out of its input.
