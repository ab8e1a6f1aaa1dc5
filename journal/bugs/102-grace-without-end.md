# Bug 102: a named writer with a short deadline could never store anything again

## How it showed

`redelivery` seed 40 made no progress at c9d605d. On a sound cluster, a terminal with a deadline of 1.5 s opened its writer again and again for over two minutes, and no write was acknowledged. Nothing was lost.

## Cause

It came with the fix of [bug 96](96-no-turn.md). A term can ask others to wait up to 2 s before they begin their own, and nothing says when that term began. So each new opening waited the whole time,
gave up at its deadline before it had asked for a term, and left the same term for the next.

## Fix

An opening that has had no term yet does not wait for the one that it found when it was opened. It still waits for a term that has been begun since, and so does an opening that has lost its own.

## Tests

`a_name_can_be_written_to_with_a_short_deadline_after_a_distant_process_has_had_its_turn`, in `cargo test -p anabranch-client --test client cluster::`. It fails without the fix.

## Cost

A near process that opens the name anew more often than a distant one makes two round trips can keep that one waiting, as in bug 96. That is from reading, and has no test.

## What failed on the way

At first no opening waited before the first term of each burst of writes. The test of bug 96 then failed.

## Attempt to break it

An independent review only read the fix, and found no other wait that a new opening repeats without another term having been begun.
