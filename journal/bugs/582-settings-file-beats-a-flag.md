# Bug 582: a settings file beat a conflicting flag

## How it showed

An independent test of the interfaces committed half of a transaction with `atomic = true` in the file and `write --txn`. Another test deleted the wrong key, and kept state that was to be cleared.

## Cause

The file's values were clap's defaults, to which it applies no conflict or requirement.

## Fix

They now join the command line, and are checked with it. A value is left out if a flag, a variable or a deeper table conflicts with it. Refusing those too was rejected, since `--help` says that a flag overrides the file. `secure` is never left out. A variable that conflicts with a flag is refused, as before, unless it is a switch that is `false`.

## Tests

`a_flag_overrides_the_values_that_conflict_with_it`, `a_file_is_checked_as_flags_are`.

## Cost

A file that contradicts itself, or has `resume` without a writer, is refused. So is `--compact --no-compact`.
