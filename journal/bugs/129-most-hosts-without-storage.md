# Bug 129: if most hosts lost long-term storage, none was relieved, and all writes stopped

## How it showed

In the simulator, two hosts of three were cut off from long-term storage. They kept their containers, whose logs filled the log servers. No write was acknowledged for ten minutes, though the third host could have tiered everything.
It was the same with three of five and six of ten.

## Cause

A host was found cut off from storage only while most of the others were being answered. That keeps storage which is overloaded for all from moving anything.

## Fix

Once a host has had no answer for 30 s, it is enough that one other host is being answered promptly ([evidence](../../crates/controller/src/policy/evidence.rs)).

## Tests

`writes_go_on_though_most_hosts_have_lost_long_term_storage`, in `control`. Its load stalled at round 60 without the fix.

## Cost

After 30 s of such a fault, the few hosts that reach storage get all containers and all clients, even if the logs could have lasted until it was over. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read it, reran its test, and found no fault. It ran no new case.
