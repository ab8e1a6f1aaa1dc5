# Bug 1223: a refused deletion named a stream that the caller may not see

## How it showed

An independent test of the operator's tools saw a refused `stream delete` name a join's other source to a caller with no right to it.

## Cause

The message listed each position that the group would lose.

## Fix

It says "another stream". `group describe` names the sources to those who may see them.

## Tests

The expected message in `client/tests/cluster/in_use.rs`.

## Cost

None.
