# Bug 1152: a default budget refuses its own journal

An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

A disk's free space fell to 1 GB. Its log servers ran well, but exited at their next start with "a budget is too small".

## Cause

The default budget is worked out at each start, from the free space. The size of the journal's files was fixed at the first, and eight must fit.

## Fix

A budget that nobody chose is raised to the least that the journal needs.

## Test

`a_default_budget_that_has_shrunk_still_fits_the_journal` failed before.

## Cost

By reading, none in speed or formats. On a nearly full disk, a default budget can be more than a quarter of the free space, or more than all of it.
