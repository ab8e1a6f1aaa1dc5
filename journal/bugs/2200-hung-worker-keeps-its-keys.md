# Bug 2200: a hung worker kept its keys

## How it showed

One of two workers blocked in a call. After seven minutes 490 of 1,000 events were undone, and the status showed no problem.

## Cause

Heartbeats are a task of the client's, so they show only that the process lives. The status knew only of groups without workers.

## Fix

A watchdog in the client, and a problem for the age of the oldest unread event. [The journal](../stuck-stages.md) has the options.

## Test

`crates/client/tests/cluster/stuck_stages.rs`, and `python/tests/test_stuck_stages.py`
