# Bug 1161: with one unreadable object, tiering never resumes after a missing one is back

An independent test of the fix for [bug 636](636-unreadable-object-stops-tiering.md) found it, on real processes.

## How it showed

An idle stream's object could not be read, and its host was restarted. Another object was then away for 17 s. With every object back, the container put nothing, and a healthy stream's writer stopped. `anabranch status` never named the missing object.

## Cause

The check of the objects' sizes tries the unreadable header for ever. It allows puts meanwhile, but only once. When a missed object forbids them, no new check begins.

## Test

`tiering_resumes_once_a_missing_object_is_back_though_another_cannot_be_read` is expected to fail.
