# Bug 124: a half-written file passed for its object

This is fixed. It concerned only storage in a directory.

## How it showed

An independent review of [bug 11](11-old-copy-of-storage.md)'s fix found it by reading. An object is written as `NAME#1` and then renamed, so a copy that is made while the cluster runs can catch it under that name.
On real processes, hosts were started on a folder that had a stream's newest object only under that name. It was never called missing.

From reading, an older such object let `node wait` end with nothing reported, though it could not be read. And a leftover beside a whole object could make their sum a multiple of 512 bytes, so that the object was called cut short, and all tiering stopped, however often it was copied again.

## Cause

A listing names half-written files as their objects, so that they are collected, and added their sizes. The checks took those sizes for the objects' own.

## Fix

In the listing that hosts use, a half-written file is named but has no size. An object that has nothing else is then empty, which counts as missing.

## Tests

`an_object_that_a_copy_has_only_under_its_temporary_name_counts_as_missing`, in `operators`, and `a_half_written_file_adds_nothing_to_a_size_that_is_listed_beside_a_witness`, in `conformance`. Both fail without the fix.

## Cost

A stream's stored size leaves out half-written files.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix, and found no hole. Another ran real processes, and replaced each of six objects in turn by two half-written files, of which one filled it up to a multiple of 512 bytes.
Each was reported as missing. With the object back beside those files the cluster was whole, and all events were read. That test is not kept.
