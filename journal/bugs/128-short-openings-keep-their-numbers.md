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

In a divided stream every flush is sent. Openings there that all die before their first flush or second append would still add up, until one of them gets that far. That was only read.

## Tests

`a_name_whose_openings_each_make_one_append_stays_small`, in `pipeline`.

## Cost

A replay of such numbers may have to look them up in storage.
