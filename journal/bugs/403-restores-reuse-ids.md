# Bug 403: clusters that were restored from one original gave out the same ids

## How it showed

Independent tests of backups restored one backup twice, and two backups once each. New events had the same ids in both clusters, so a sink dropped the second's as repeats. One job's commit by id committed another job's transaction.

## Cause

A restore skipped a constant number of ids. That missed the original's, but not those of another restore.

## Fix

Each counter also skips a random distance, which follows from the new cluster's id (`model/id_gap.rs`). A gap from the clock was rejected, since a new site's clock may be wrong. A cluster's id inside every other id was rejected, since it changes every user's saved ids.

## Tests

`promoted_copies_of_a_location_give_out_different_ids`, and the tests in `id_gap.rs`.

## Cost

A restored cluster's new ids take seven or eight bytes to encode, where they took four to six. They stay under 2^53, which JSON's readers need.

They are unique by chance. At a first restore there are 2^49 starts, so two clusters with a million segments each overlap once in 2^28 times, and two with a billion transactions each once in 2^18. Each further restore in a line leaves about 6% fewer starts.
