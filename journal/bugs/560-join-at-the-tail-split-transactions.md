# 560: A join that started at the tail got half of some transactions

**Fixed.** Independent tests of stages and of commits both found it.

## How it showed

A new stage over `debits` and `credits`, with `start="tail"`, got the credits and never the debits of the transfers that committed while it started.

## Cause

A join took a cut of each source in turn. A reset had its own code, which took one cut of all.

## Fix

Joins and resets share one resolver, `group_start::resolve`.

## Tests

`a_join_that_starts_at_the_tail_splits_no_transaction`

## Cost

None.
