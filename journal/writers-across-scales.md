# Writers: marks without state for each segment

**The problem.** The starting design has each append name the writer's previous number in that segment, and requires it to
equal the mark. A terminal's keys fall anywhere, so every writer would soon remember a number for every segment: by
arithmetic, 50,000 writers × 256 segments × 16 bytes is 200 MB, and each number must be carried across each scale.

| option | an idle writer remembers | across a scale |
| --- | --- | --- |
| `previous` equals the mark | a number for each segment | asks every predecessor, transitively |
| **`previous` is the last *unacknowledged* event there, or 0; stored if `previous <= mark < first`** | its id and next number | hears only from segments where it has events in doubt |

An acknowledged event needs no chain behind it, so the second loses nothing. Measured: 144 bytes for each idle writer, over
200,000 of them. A writer with nothing unacknowledged has no entry in the client's core at all.

**One rule gives the order.** A writer has a *lane* for each segment with unacknowledged events, and its lanes never overlap
in keys. A successor therefore cannot start until each older segment under it has had its last word. Both sides of a merge,
a second seal, and skipping several epochs at once all follow from that, and have no code of their own.

**One rule gives the stamps.** An event counts its unanswered copies, and notes whether any answer was "unknown". If it has
neither, it cannot have been stored, and gets a fresh stamp when sent. The same test decides whether its failure is reported
as not applied or as unknown. So `Stale` needs almost no handling.

**Named writers** cannot rely on their own lanes, since an earlier life may have written to a segment that this one never
used. They fetch final marks with every epoch that they adopt. Each has a core of its own, so that a map and its marks
change together. The price is that two named writers' events share a socket but never a call.

## A wrong guess

The first version took any sealed mark above 0 as final for the whole lane, reasoning that an expired mark reads as 0.
Minutes later containers began to answer with the writer's `acknowledged` number where they have no mark, and an expired
mark could read as 4 with event 5 stored. The client's tests still passed, because their model of the store had the old
rule. With the model corrected, the randomized test failed at once. The repair is simpler than the original: only the answer
to the append that leads the lane is final. The lesson is that a model of another part must change when that part does.

## How far the tests can be trusted

The randomized tests passed on their first run, which proves little. So twelve rules of the writer, reader and transaction
cores were broken, one at a time. Eleven were caught. The twelfth, a reader's subscription running past its cut, was not,
because the model moves one event at a time. It now has a test of its own.
