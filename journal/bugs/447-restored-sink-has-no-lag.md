# Bug 447: a sink whose database was restored showed no lag

## How it showed

An independent test of suspected losses restored a sink's database, which then lacked 1,895 events. The lag was 0, a lower limit needed no force, and the events were lost.

## Cause

A sink reported its position by a commit, which can only move a group forward.

## Fix

A sink that finds its database behind its group takes the group back, by the new call `Rewind`. That is allowed only for a member's own keys, in a group without state. The store cannot know of a restore until the sink has run on it, and reported.

## Tests

`client/tests/cluster/in_use.rs`: `a_sinks_group_goes_back_with_its_database_and_guards_what_that_lacks`.

## Cost

A new call, which takes the place of a report.
