# Bug 83: a detour's voucher could be had for other keys than its events have

## How it showed

A client began a detour with the range of all keys, and wrote another segment's events to it. It then sent an append that named the segment's own range, and got a voucher for that range and for all the events.
An independent review saw such a receipt believed. The pull dropped the stray events, so a client that lied could commit a transaction that lacked some of its own events. No other client was harmed.

## Cause

The holder checked each append against the keys that the append named, and vouched for the whole detour with those of the latest.

## Fix

The holder logs the keys with a detour's first append, and refuses any later one that names others.

## Tests

`a_detour_gets_no_voucher_for_other_keys_than_it_was_begun_with` in `cargo test -p anabranch-sim --test sim pipeline::`. It failed before the fix.

## Cost

Containers' logs have a new record, and a container keeps a key range for each detour until its transaction ends.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read it, and found nothing.

A second review also only read it. It looked for a detour that is begun without its keys being logged, but detours never bypass the log.
