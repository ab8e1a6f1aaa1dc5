# Bug 2530: a whole CSV file passed for its header

It is fixed, and was in no release. [An independent test](../testing-the-last-changes.md) found it.

## How it showed

`write --csv` printed "wrote 0 events" and exited with 0, for a file whose lines end in CR alone and which has an LF in a quoted cell:

```sh
printf 'card,note,amount\rc1,"two\nlines",5\rc2,x,6\r' | anabranch write s --csv --key-column card
```

## Cause

Such line ends were refused only in an input of one line, and the cell's LF made two. Every cell then counted as a column's name.

## Fix

A CR within the header is refused. `a_bad_row_is_named_by_its_line_and_only_the_rows_before_it_are_stored` tests it.
