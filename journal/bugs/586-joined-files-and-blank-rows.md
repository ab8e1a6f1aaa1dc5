# Bug 586: joined files, CR lines and blank rows were misread

## How it showed

An independent test of the interfaces got a key that began with U+FEFF, a whole file as one event, and events without keys, all with exit code 0.

## Cause

Only the first byte order mark was dropped. CR lines were refused only without any LF. A blank row was skipped only if it did not parse.

## Fix

A mark is dropped at the start of any line. An input whose only line has a CR within it is refused. A line of only separators and white space is blank.

## Tests

`joined_files_and_blank_rows_give_the_events_of_a_clean_file`, `text_in_any_other_form_is_refused_by_name_and_nothing_garbled_is_stored`.

## Cost

A first line with a CR within it waits for the next. Events of those three forms need `--zero`, `--raw` or `--json`.
