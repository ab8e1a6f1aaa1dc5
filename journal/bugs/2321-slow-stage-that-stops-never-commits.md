# Bug 2321: a slow stage that stopped after its batch never committed

## How it showed

In an independent test, one event took 135 s, and the stage then called `stop`. It got `AbortedError`, and so did each new loop. Release 0.3.0 committed it.

## Cause

The worker left its group at the default timeout. The longer timeout that it had then earned ended with it.

## Fix

By default a group's only worker keeps its keys until another joins. **What is left:** several workers that each stop after one such batch still need a longer `batch_timeout` or `transaction_timeout`, and their logs say so.

## Test

`a_groups_only_worker_keeps_its_keys_past_the_default_timeout_until_another_joins`
