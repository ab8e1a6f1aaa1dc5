# Bug 580: one request with an extreme time stopped a host

## How it showed

An independent test of rights and hostile input stopped each host with `18446744073709551615s 1000ms ago`, by any token.

## Cause

`humantime` 2.4.0 panics when its nanoseconds add up to exactly a second and its seconds are full. Flags also took durations that no clock can hold.

## Fix

`client/src/time_text.rs` parses every duration, for flags and times alike. It gives the library one term at a time, and refuses over 10,000 years or 256 bytes. A limit on digits was rejected, since a year in milliseconds has 11.

## Tests

`no_time_or_duration_overflows`, which is the fuzz target `times`, and `a_duration_that_no_clock_can_hold_is_refused`.

## Cost

A time of more than 10,000 years ago is refused, where it meant the head.
