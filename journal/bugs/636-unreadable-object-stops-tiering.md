# Bug 636: one unreadable object stops all streams' writes

An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

A stream's newest object could not be read, and its container changed hands. That then tiered nothing, so the logs filled and another stream's writer stopped.

## Cause

A new owner makes sure that each stream's newest object exists before it puts any, and looks again before puts. Folders and file stores answered by reading the object's first byte.

## Fix

They answer from the file's metadata, as S3 did already.

That left a file whose metadata cannot be read either, which also failed every listing. A host's listing now has such a file, with an unknown size. A look that fails is answered by a listing of that one name.

## Tests

`tiering_goes_on_after_a_takeover_though_the_newest_object_cannot_be_read` was expected to fail, and passes.
`tiering_goes_on_though_no_old_objects_metadata_can_be_read` and `a_file_whose_size_cannot_be_read_is_listed_only_beside_a_witness` cover the second part.

## Cost

By reading, a look no longer shows whether an object can be read, and one that fails costs one more request. A file whose metadata hangs is a hung mount, since no listing of its folder ends.
