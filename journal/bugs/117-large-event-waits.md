# Bug 117: a writer's large event waits for as long as others saturate a small log

This is fixed. It lost nothing. It is what [bug 43](43-large-event-never-pulled.md) was for pulled events.

## How it showed

An independent review of [bug 110](110-large-snapshots.md)'s fix ran twelve writers that send all they can, with budgets of 24 MB and sound storage. Another writer's event of 4 MB, which is within the limit, was not written in 150 s, with that fix or without.
Where snapshots took a fifth of the budget, one of 1 MB was not written in 60 s, on three seeds of four with that fix and on all four without. Once the load ended, the largest events took under 5 s.

## Cause

While a log is over half full, an append may take only a quarter of the free room. Smaller appends go past one that does not fit, and take all that tiering frees.
They need not be in the same container, since logs share their servers. So no order of turns within a container could help.

## Fix

When its turn comes, an append whose first event does not fit a busy log goes straight into an object, as a pulled event does (`hold_large`, in [core/bypassing](../../crates/container/src/core/bypassing.rs)).
That holds for writers, shadows and detours. It is judged again once the object counts, so a copy that was stored meanwhile is not stored twice. Its object takes its turn among the streams' backlogs by age.
If no object has stored it in 5 s and the log now has room, it takes the log after all. So an outage of storage holds up nothing that the log could take.

An append that would not be stored is now told its mark, however large it is. It was told that there was no room, so the retry of a stored event would have starved too.

The rule that guards the reserve ([bug 23](23-reserve.md)) is unchanged, and nothing is held while the throttle has stopped.

## Tests

In `cargo test --workspace --test sim large_`:

- `a_large_event_is_written_while_others_saturate_a_small_log` was expected to fail, and is otherwise unchanged.
- The module `large_events` mixes large events with small ones while hosts lose power, and has them in a transaction and in a detour.

## Cost

- A container's log has three new kinds of record.
- Such an event waits for a put and for the registry, and is not slowed by the throttle. Its sender's later appends to that segment are turned back meanwhile, and sent again.
- Large events may take half of the memory for appends that bypass the log. Beyond that they are turned back as before.
- An event whose writer gave up may be stored later, where it was turned back. The guarantees allow that of any event that waits at a host.

## Attempt to break it

An independent review sent one append in twenty this way, whatever its size and the room, and also paged the index all the time. 1,020 seeds of the `pipeline` storm passed, and 700 of `redelivery`. The first 120 held 1,926 appends.
It read how a held append meets its writer's later ones, retries, counts, seals, aborts, deletions, outages and the collector, and found no hole.
