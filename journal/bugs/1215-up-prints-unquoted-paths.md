# Bug 1215: `up` printed commands with unquoted paths

## How it showed

An independent test of the operator's tools ran `up --secure` under a folder named `a;touch RAN;b`. Pasting its `export` lines ran `touch`.

## Cause

The paths of the certificate, the token and the program were printed as they were.

## Fix

They are quoted by `shlex`. Every other printed command holds only numbers, addresses and checked names.

## Tests

`the_printed_commands_can_be_pasted_whatever_the_folders_are_called`.

## Cost

None.
