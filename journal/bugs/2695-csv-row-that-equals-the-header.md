# Bug 2695: a CSV row that equalled the header was dropped in silence

An independent test found it. A list of names in one column, `username`, lost the name `username`, even with `--atomic`.

Repeats of the header are left out, since joined files have them. But one value can well be its column's name. So a file of one column now keeps every row, and in any other each row that is left out gets a note.
Two oddities went with it: lines that end in CR CR LF no longer leave a CR in their last field, and a column without a name never gets another's.

`csv_loses_no_row_or_column_that_only_looks_like_a_header_or_a_name` shows all three.
