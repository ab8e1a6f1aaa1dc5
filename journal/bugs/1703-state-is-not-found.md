# Bug 1703: a look-up of state said that something was not found

## How it showed

A look-up that raced `group reset --clear-state` failed as not found, which HTTP documents to mean a missing group.

## Cause

The group's changelog was deleted between the call that named it and the read.

## Fix

The look-up asks for the group again, and gives the error only if the same changelog is missing twice.

## Test

`a_look_up_of_state_that_races_its_clearing_never_says_that_the_group_is_missing`
