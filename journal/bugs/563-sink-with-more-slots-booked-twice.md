# 563: A sink's worker with more slots booked the history again

**Fixed.** An independent test of stages found it.

## How it showed

A worker with 32 slots joined one with 16. It was given the upper half of the keys, found rows 16 to 31 empty, and doubled 497 of 1,000 balances.

## Cause

Only a row with a position showed how many slots there were, and a worker saw only the rows of its own keys.

## Fix

Empty rows are filled only in a transaction that has every slot's row, and that fills them all. A worker with more slots then meets row 0, and one with fewer finds its own rows filled. Either is refused.

The number could have been stored in the group. But a group from 0.2.0 has none, so its first upgraded worker would have been believed. The rows are right from the first day, and emptying them allows another number.

## Tests

`a_worker_with_another_number_of_slots_is_refused_beside_the_first`

## Cost

A worker's first transaction locks all the rows.
