# Bug 28: two controllers break off each other's takeover for ever

## How it showed

With one link broken between two controllers, and a takeover that had to wait 30 s, each claimed the log 0.8 s after the other, for ever.

## Cause

A controller held back only after it had been deposed as leader, and neither came to lead.

## Fix

Every claim that was written and then superseded counts as a duel. After a failed takeover, the longest restraint is at least four times `--believe-after`.

## Tests

- `two_controllers_that_cannot_reach_each_other_do_not_break_off_each_others_takeover_for_ever`

## Cost

While a takeover waits for an operator, two such controllers still take the log from each other once in 102 s. That costs a write to the registry, and restarts no timer.

## What failed on the way

Nothing.

## Attempt to break it

An independent review cut all three controllers from each other while a takeover waited for an operator, and declared the server lost after 1 to 301 s. The claims that they swap did no harm, and
commits resumed within 15 s (`controllers_that_cannot_reach_each_other_lead_soon_after_the_missing_log_server_is_declared_lost`).
