# Bug 108: a forgotten name's old numbers stay in storage behind those of a name that lives

**Open.** It wastes storage, and loses nothing.

## How it showed

From the design of the fix for [bug 16](16-used-numbers.md), and then in a test. One name stored 10,000 irregular numbers, and then another did. The second was forgotten, and its objects stayed.

## Cause

All the names of a stream in one container write their pages of old numbers to one hidden segment. That is truncated only up to the first page of any name that is left.
So a name that lives keeps every later page, which is a few bytes for each irregular number. Numbers at equal intervals take next to none.

## Fix

None was tried. Objects for each name would cure it, but a container with thousands of such names would make thousands of tiny objects. The other way is to copy the pages that are still needed, and truncate behind them.

## Tests

Expected to fail: `a_forgotten_names_old_numbers_are_collected_though_a_name_with_older_ones_lives`.
