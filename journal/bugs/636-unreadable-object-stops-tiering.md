# Bug 636: one unreadable object stops all streams' writes

An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

A stream's newest object could not be read, and its container changed hands. That then tiered nothing, so the logs filled and another stream's writer stopped.

## Cause

A new owner makes sure that each stream's newest object exists before it puts any, and looks again before puts. Folders and file stores answered by reading the object's first byte.

## Fix

They answer from the file's metadata, as S3 did already.

## Test

`tiering_goes_on_after_a_takeover_though_the_newest_object_cannot_be_read` was expected to fail, and passes.

## What is left

While even the metadata cannot be read, the container still tiers nothing, since the storage might be an old copy.
