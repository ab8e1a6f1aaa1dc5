# Bug 128: a name whose openings each make one append is refused in the end

It stopped a named writer, and lost nothing.

## How it showed

While [bug 111](111-lookups-read-every-page.md) was being tested, two processes took turns to open a name in a stream of one segment, write ten irregular numbers, and flush. No page was ever written.
In round 2,049 a write was refused with "this writer has too many events above any that it has seen acknowledged". One process alone wrote no page in 2,200 rounds either.

## Cause

A container keeps numbers in memory until an opening says that they are acknowledged. An opening says so in its next append, or at a flush. But a small flush sends nothing to a stream of one segment, and these openings had no next append.

## Fix

A segment that has every key stores each opening's events in order, so all that it has stored counts as flushed. When another opening begins to store there, and the name holds more than its free entries, those numbers now count as acknowledged too (`state/marks/named.rs`).
They go to pages, so none is forgotten.

In a divided stream nothing counts as flushed unless an opening says so. A container there sets aside the numbers of the last eight openings. Those of the ninth now go to the history, and so to pages, if the name holds more than its free entries (`used_numbers/aside.rs`).
The highest flushed number stays as it is.

## Tests

`a_name_whose_openings_each_make_one_append_stays_small`, in `pipeline`, and the test after it, for a divided stream.

## Cost

A replay of such numbers may have to look them up in storage.

## Attempt to break it

An independent review saw the first test fail without the fix. It found that the numbers still added up in a divided stream, if openings ended without a flush: 400 of them, with ten events or one each, wrote no page.
A run of 9,000 did write some, and was not refused. The rule for divided streams is that review's. 48 of the seeds for [bug 111](111-lookups-read-every-page.md#attempt-to-break-it) ran on it, half of them without flushes.

A later review ran that rule on 300 seeds of 120 turns each, in two to five segments. Openings wrote in overlapping ranges, came back later or were dropped with events in flight, and seldom flushed, while the stream scaled and hosts lost power.
Every run wrote pages. No event was lost or doubled, and a replay of all numbers and those between them stored exactly the missing ones. That test is not kept.
