# Bug 592: errors printed whole tokens

## How it showed

An independent test of rights and hostile input put a token in a settings file without quotes, and gave one to `token revoke`.

## Cause

The parsers of TOML and of flags quote what they refuse.

## Fix

The command blanks out tokens in every error that it ends with.

## Tests

`no_error_quotes_a_token`.

## Cost

None.
