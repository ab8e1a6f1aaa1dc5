# Bug 1220: a token that was given for a name was logged

## How it showed

An independent test of the operator's tools ran `client free TOKEN`. The token was printed, and was in the host's access log.

## Cause

Only errors were redacted, and a token is a valid name.

## Fix

Every line of the log is redacted where it is written. That command now [fails](1221-free-takes-a-typo.md), with a redacted error. A stream or a client that is really created under such a name is still listed by it.

## Tests

`a_token_that_is_given_for_a_name_is_neither_printed_nor_logged`.

## Cost

One copy of each line of the log.
