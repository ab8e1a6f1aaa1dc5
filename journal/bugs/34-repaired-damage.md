# Bug 34: repaired damage counted again at every start

## How it showed

A bit flipped on one log server and was repaired, and a minute later the same happened on another. After a power cut from which all three servers
returned, the takeover waited for ever, and further restarts did not help.

## Cause

A bad batch stays in the newest journal file, and a bad summary in its file. Each start found it again and drew a new lineage, so two of three servers were doubted.

## Fix

A lineage vouches only for ledgers that were opened during it, and all their entries lie after the place where it began. The manifest now records that place,
and damage before it does not break the lineage again. Nothing on the disk is rewritten. The damage is still logged, and entries that it spoiled are still not served.

## Tests

`cargo test -p anabranch-sim --test sim log_hazards::old_damage::`, and in `cargo test -p anabranch-log-server --test log-server damage::` the test that old damage
costs one lineage, and new damage another. `a_damaged_batch_is_not_taken_for_the_end_of_the_journal` required that the second start lose its lineage too, which was the bug. It now requires that it keep it.

## Cost

Format: the manifest has one more field. A part of the newest file that cannot be read at all, and reaches past that place, still counts at each start, since it may hide new entries.

## What failed on the way

Nothing. Closing the damaged file at the start was not tried, since it needs a free file, which a full journal lacks.

## Attempt to break it

An independent review read how each kind of damage compares with the place where the lineage began, and found no new damage that is excused. Bits were flipped again and again on the same servers in the 1,000 seeds of
[bug 1](01-believed-after-a-wait.md), with no loss and no hang. It checked the changed test, which still requires the same account of the damage at both starts.
