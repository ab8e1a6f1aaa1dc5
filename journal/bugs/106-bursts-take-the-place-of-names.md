# Bug 106: a burst under one name could get another name refused

## How it showed

In seed 287 of the simulator's `redelivery` storms, a client with six names in a container that had room for nine was refused one of them. Nothing was lost. It never reached a release.

## Cause

Since the fixes of [bug 16](16-used-numbers.md) and [bug 95](95-numbers-of-their-own.md), a container keeps a name's unconfirmed numbers, and counted them against the quota of named writers.
Three names had 17 or 18 entries each, and so counted twice. A client cannot plan for that, since it depends on which answers are late.

## Fix

Those entries have an allowance of their own. Whether a name can be opened depends only on the names and their marks, as it did before.

## Tests

`one_names_burst_takes_the_place_of_no_other_name`, and the storms of `make test`, whose limits are unchanged.

## Cost

To keep snapshots as small as before, a container accepts one name for every 24 KB of a log server's budget, where it was 16 KB. So 50,000 names in one container need a budget of 1.2 GB. The snapshot's format changed. A refusal for want of the new allowance speaks of named writers too, and `client list` does not show its use.

## What failed on the way

Nothing. Raising the number of free entries was rejected, since that would only have made the refusal rarer.

## Attempt to break it

An independent review only read the fix. It followed both counts through every record, and found no way for them to drift, or for a burst to get another name's opening refused.
