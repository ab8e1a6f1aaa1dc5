# Bug 1217: a settings file rewrote values that had no quotes

## How it showed

An independent test of the operator's tools found that `key = 1.10` wrote the key `1.1`, that a table in `header` became a header named `{ name `, and that an endless file was read for ever.

## Cause

Each value was parsed and printed again. Nothing bounded the file.

## Fix

A flag gets the value as it is spelt. Only one that refuses the spelling, as a count does `1_000`, gets TOML's plain form. Tables and lists within lists are refused. A file of settings, keys or a position may have 64 MiB.

## Tests

`a_value_without_quotes_keeps_its_spelling`, `a_value_that_no_flag_could_have_is_refused` and `a_huge_file_is_refused`.

## Cost

`writer = 1.10` named the writer `1.1` until now. The changelog says to write such a name as it was stored.
