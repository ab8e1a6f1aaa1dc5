# Bug 1161: with one unreadable object, tiering never resumes after a missing one is back

An independent test of the fix for [bug 636](636-unreadable-object-stops-tiering.md) found it, on real processes.

## How it showed

An idle stream's object could not be read, and its host was restarted. Another object was then away for 17 s. With every object back, the container put nothing, and a healthy stream's writer stopped. `anabranch status` never named the missing object.

## Cause

The check of the objects' sizes tries the unreadable header for ever. It allows puts meanwhile, but only once. When a missed object forbids them, no new check begins.

The same failure hid what the listing lacked, and kept `node wait` from ending.

## Fix

Once reads have failed or hung for ten seconds, a check goes by the listing. It names what that lacks, and otherwise allows puts. A missed object or replaced storage begins a new check at any time.
`status` still says `OBJECTS NOT CHECKED`, but as a `cannot_read`, which `node wait` does not wait for.

## Tests

Both failed before:

- `tiering_resumes_once_a_missing_object_is_back_though_another_cannot_be_read`
- `an_object_that_cannot_be_read_holds_up_no_rolling_restart`

## Cost, and what is left

- An object that is cut short may go unnoticed by this check while another cannot be read. [The scrub](../looking-for-damage.md) finds it.
