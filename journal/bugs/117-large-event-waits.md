# Bug 117: a writer's large event waits for as long as others saturate a small log

**Open.** It loses nothing. It is what [bug 43](43-large-event-never-pulled.md) was for pulled events.

## How it showed

An independent review of [bug 110](110-large-snapshots.md)'s fix ran twelve writers that send all they can, with budgets of 24 MB and sound storage. Another writer's event of 4 MB, which is within the limit, was not written in 150 s, with that fix or without.
Where snapshots took a fifth of the budget, one of 1 MB was not written in 60 s, on three seeds of four with that fix and on all four without. Once the load ended, the largest events took under 5 s.

## Cause

By reading: while a log is over half full, an append may take only a quarter of the free room. Smaller appends go past one that does not fit, and take all that tiering frees.

## Fix

None was tried, for lack of time. Smaller appends could wait once it is the large one's turn, or it could go straight into an object, as a pulled event does.

## Tests

Expected to fail: `a_large_event_is_written_while_others_saturate_a_small_log`, in `cargo test -p anabranch-sim --test containers`.
