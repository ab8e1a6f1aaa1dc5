# 706: After a move, a stage refused its own start

**Fixed.** An independent test of the operator's tools found it.

## How it showed

A stage whose `start` lay among compacted events did not run after a planned move, though its group had come along and the start no longer counted.

## Cause

Every worker looked its start up and checked it, even if its group existed. A start at a time had a special case for that, and a position had none.

## Fix

A worker first joins with a start that has no keys. The controller ignores it if the group exists, and refuses it otherwise, as that of 0.2.0 does too. Only then is the start looked up. The special case is gone.

## Tests

`a_group_takes_its_own_start_again_though_no_new_group_could_start_there`, with a position that names another cluster in place of a whole move.

## Cost

One refused join when a group is made. Every later worker is spared a cut or a search.
