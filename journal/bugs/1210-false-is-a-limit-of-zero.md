# Bug 1210: Python took `False` for zero

## How it showed

An independent test of the operator's tools called `configure_stream` with `retain_seconds=False`, as YAML's `off` loads. All 100 events were gone within 25 s. Reading the other arguments found the same in every number, such as a state's `ttl`. Also, `start_compaction(keep_tombstones=None)` stopped compaction, and asyncio checked no `timeout`.

## Cause

A `bool` is an `int` in Python, and the binding took whatever converts to a number. One native call both started and stopped compaction. Asyncio has its own timer.

## Fix

Every numeric argument is a `Number`, which refuses a truth value. Starting and stopping compaction are two calls.

## Tests

`python/tests/test_arguments.py`. All of its cases failed before the fix.

## Cost

A program that passes a `bool` for a number now gets a `TypeError`.
