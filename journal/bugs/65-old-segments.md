# Bug 65: Old segments get every scale refused

It is fixed for streams that have a retention, and **open** for those that keep every event.

## How it showed

With `metadata-bytes` limited to 1 MiB and a retention of 1 s, a stream that grows from 16 segments to 256 and back each day was refused a scale on day 20.

## Cause

A sealed segment stayed in the controller's state, and in its container's, until its stream was deleted.

## Fix

Both forget a segment some time after retention has emptied it. [architecture.md](../../docs/internals/transactions.md#old-segments) says when, and what each kind of client is told if it comes back to one.
No answer to a writer or a reader depends on how long that time is. It only keeps transactions from being aborted.
A stream's head now also moves on to a later epoch that has no events, or an idle stream would forget nothing.

**What is left.** A segment that has events must be known, so a stream without a retention still grows by about 43 KB of `metadata-bytes` a day at that rate of scaling. By arithmetic, one such stream reaches the default quota
in three years, and four in ten months. Scales are then refused with an error that names the limit, and everything else goes on. Giving the stream a retention frees the room, and so does raising the limit.
A fix would move old epochs out of the controller's state and into long-term storage, and do the same in containers. That has not been tried.

Autoscaling no longer runs into that limit by shrinking. Once a stream's owner has used half of its `metadata-bytes`, a stream with a long history is not shrunk automatically. It stays at its peak size, and its history all but stops growing.
Before, the room could run out while the stream was small. The cost is idle segments at night. `autoscaling_leaves_a_stream_at_its_peak_size_before_its_history_has_used_up_the_room` failed without this. Scales by hand are still refused in the end.

Two smaller designs were worked out from the code, and neither was built.

- **Pack old segments,** at about 10 bytes each where 60 are charged. That would pass the test, but only puts the refusal off to about five years.
- **Let the controller forget segments that still have events,** since readers learn successors from containers. A group that starts at the head would then commit positions which the controller cannot check,
  and a later retention would need an order that truncates by age of segment.

Both leave a container's 45 bytes for each segment, and `metadata-bytes` is what bounds those. One client could then outgrow a container's snapshot by scaling, which is worse than a refusal. So containers must page their old segments out first.

A later look at the code came to the same end, and again built nothing. Two things make the true fix large.

- **The controller** has no access to long-term storage, and checks a position against its segments in memory, without waiting. Old epochs would have to be stored through a host, and fetched before each such check.
- **A container** keeps the root of each segment's index in that segment's state, and its pages list only one segment's extents. It would need a new kind of page that lists segments, and truncation, deletion and salvage would have to read those.

That changes both logs' formats, and the rule for which objects may be deleted. A mistake there loses events, while this bug only refuses a scale, and there was no time left to test and review such a change.

## Tests

All are in `cargo test -p anabranch-sim --test sim control::`.

- `a_stream_can_grow_and_shrink_every_day_for_ever` failed before.
- The module `old_segments` brings each kind of client back to forgotten segments: an idle writer, one whose answer was lost, named writers that replay, positions, groups and transactions.
- `a_stream_that_keeps_every_event_can_grow_and_shrink_every_day_for_ever` is expected to fail.

The storms of `pipeline` and `redelivery` now forget segments within a second, in three seeds of four. But their clients seldom come back to one, and they cannot see what retention has removed.
So `no_event_is_lost_repeated_or_reordered_while_segments_are_forgotten_in_storms` has clients that are idle or cut off for seconds, and a stage that copies every event before it is removed.
Writers meet a forgotten segment about forty times in each of its seeds, of which 135 were run and passed. From seed 10 on, every other one is secure.

## Cost

- The logs of the controller and of containers changed, and so did the protocol: the order `Forget`, the calls `GetSuccessors` and `GetFinalMarks`, the replies to `GetSegments`, `GetMarks`, `ChangeWriter` and `DescribeStream`, and one more reason for an abort.
- A writer needs the controller once to get past a forgotten segment, as it does to follow any scale. A write to a deleted stream now needs it too, to be refused.
- A transaction whose map is over a minute old waits up to 3 s for a new one. A worker that used to keep its map asks once a minute.
- A transaction that stays open holds up the forgetting for every stream, for as long as its timeout allows.
- `salvage` asks every container for its segments, by the new call `ListSegments`, and `DescribeStream` says how many containers there are. If one does not answer by the deadline, the command prints the rest and then fails.

## What failed on the way

The [first design](../old-segments.md) let an event that is in doubt fail as too old to check. But a refusal in a datagram counts as an unknown outcome, so every idle terminal would have failed. Writers get their true marks instead.

## Attempt to break it

An independent review read the fix, and ran the storm on 40 more seeds, half of them secure. No event was lost, repeated or reordered. It found two faults, and both are fixed.

- **A stage could keep aborting.** A group that has been stopped for long may have to pass forgotten segments with some keys, while others have events at once. A commit that was made meanwhile was refused, and the worker went back
  to where it had to pass them again. A stage that commits after every batch had up to 40 aborts in 20 commits, and got past only by chance. The controller now takes such a position as it takes a reader's:
  it stands for the start of the oldest segments that are left, if it has missed nothing. The test is `a_stage_that_commits_after_every_batch_gets_past_forgotten_segments`.
- **One record forgot a history of any length,** which is the fault of [bug 25](25-long-histories.md). That is just what happens when a full stream is given a retention. A record now forgets about 16,000 segments at most,
  and the next follows in five seconds. The test is `a_long_history_is_forgotten_in_steps`. It counts the segments. Each took a microsecond, so the two million that fit in the default limits would have taken 2 s; a leader that falls silent was not shown on real processes.

HTTP positions, old cuts, and a deletion in the middle of the forgetting were only read.

A later review showed that **the fix had made `salvage` lose events.** That began at the segments which the controller knew, and followed their successors. If the controller's log had gone back to before some were forgotten,
the trail ended there: it found none of 50 events, and no error. It now also reads every segment that any container has of the stream.
`a_salvage_finds_the_segments_that_came_after_forgotten_ones`, in `log_hazards`, reads both ways. It copies the command's loop, since real processes would take minutes to forget a segment.
A container that does not answer has no test, and no one else has attacked this repair.

A further review only read that repair. A salvage asks as many containers as the controller knows, so it would miss one that was added in a time which the controller's log has lost. A salvage does miss such a container's events, though for another reason. That is [bug 116](116-salvage-misses-added-containers.md).
