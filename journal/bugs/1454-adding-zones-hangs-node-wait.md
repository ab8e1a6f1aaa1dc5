# Bug 1454: `node wait` hangs while a cluster is being given zones

This bug is **fixed**. It stopped a documented rolling restart. An independent test of disks, drains and zones found it, on real processes.

## How it showed

Once the first of six log servers had its `--zone`, `node wait` waited without end for logs "to roll to servers in 1 zones".

## Cause

The census wanted each log in every named zone. Owners take a server without a zone to be as good as one in a new zone, so they had no reason to go there.

## Fix

The census and repair count copies as owners choose them (`spread_of` in `ledger/client.rs`). The zones' status still counts on no server without a zone.

## Test and cost

`logs_become_whole_after_each_step_of_giving_the_servers_zones`, in three orders. The fix costs nothing.
