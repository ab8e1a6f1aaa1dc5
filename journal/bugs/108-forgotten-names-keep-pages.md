# Bug 108: a forgotten name's old numbers stay in storage behind those of a name that lives

It wasted storage, and lost nothing.

## How it showed

From the design of the fix for [bug 16](16-used-numbers.md), and then in a test. One name stored 10,000 irregular numbers, and then another did. The second was forgotten, and its objects stayed.

## Cause

All the names of a stream in one container write their pages of old numbers to one hidden segment. That is truncated only up to the first page of any name that is left.
So a name that lives keeps every later page, which is a few bytes for each irregular number. Numbers at equal intervals take next to none.

## Fix

Once a stream's hidden segment holds half as much garbage as pages that are needed, the name with the earliest page has all its pages rewritten at the end, by the sort of [bug 111](111-lookups-read-every-page.md).
The segment is truncated behind it, and the next name follows if need be (`state/number_pages.rs`). So garbage stays only up to that half, which keeps the copying in proportion to what it frees.

Objects for each name were rejected, since a container with thousands of such names would make thousands of tiny objects.

## Tests

In `pipeline`, `a_forgotten_names_old_numbers_are_collected_though_a_name_with_older_ones_lives` was expected to fail, and passes unchanged.
`a_replay_skips_exactly_the_old_numbers_while_their_pages_are_rewritten_and_hosts_fail` looks the living name's numbers up meanwhile, in slow storage.

## Cost

Forgetting a name can have the stream's other names' pages read and written again. A name with a damaged page cannot be moved, and still keeps what lies behind it. The formats changed as for bug 111.

## Attempt to break it

The runs for [bug 111](111-lookups-read-every-page.md#attempt-to-break-it) covered this too, and found nothing.
