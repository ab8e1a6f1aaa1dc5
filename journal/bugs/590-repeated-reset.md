# Bug 590: a repeated reset gave a wrong `before`

## How it showed

An independent test of the interfaces repeated a reset under its id. An undo by that answer moved nothing.

## Cause

Each try described the group afresh.

## Fix

After describing it, the gateway asks by a dry run whether that id has been used on the group, and if so gives null. Giving the true old position would need the controller to store it with each outcome.

## Tests

`a_repeated_reset_claims_no_old_position`.

## Cost

One more call for a reset with an id. A caller that loses the first answer does not learn the old position. A leading controller of 0.2.0 does not report the repeat.

The fix of [1121](1121-repeat-gets-another-answer.md) has since stored the old position, and replaced the test.
