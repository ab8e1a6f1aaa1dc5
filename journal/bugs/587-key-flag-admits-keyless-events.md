# Bug 587: `--key` let keyless events into a compacted stream

## How it showed

An independent test of the interfaces stored lines with `"key": ""` that way.

## Cause

The flag turned the check off, though a line's own key wins over it.

## Fix

The check is made whenever lines can bring keys.

## Tests

`a_lines_empty_key_is_refused_though_the_flag_gives_one`.

## Cost

One more call at the start of such a write.
