# Bug 1221: `client free` confirmed a mistyped name

## How it showed

An independent test of the operator's tools ran `client free typo --groups`, which said "freed typo".

## Cause

Nothing asked whether there was such a client.

## Fix

The command refuses a name that has no token on record and holds nothing. The Rust call stays as it is, since programs use it to make sure that a name is clear before its first use.

## Tests

`a_name_that_no_client_has_is_not_freed`.

## Cost

None.
