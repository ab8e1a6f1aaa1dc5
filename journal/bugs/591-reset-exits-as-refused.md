# Bug 591: `group reset` exited as refused after taking effect

## How it showed

An independent test of the interfaces sent its output to a full disk.

## Cause

It printed as a query does.

## Fix

It prints as a change does, unless it is a dry run.

## Tests

`the_commands_reset_is_not_called_refused_though_it_cannot_print`.

## Cost

None.
