# Bug 585: a bad line of JSON froze a host

## How it showed

An independent test of rights and hostile input sent a 12 MB string as a line, which blocked the host for 0.8 s.

## Cause

Serde quotes the whole of an unexpected string, slowly for characters late in Unicode. A million headers were also parsed before their limit was checked.

## Fix

A long string where another type belongs is replaced before serde sees it, and such a field may have at most 2 MiB.

## Tests

`a_long_string_in_the_wrong_place_is_not_quoted`.

## Cost

Headers are scanned three times. A line is still parsed in one step on the host's thread.
