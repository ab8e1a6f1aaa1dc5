# Bug 81: the embedded registry did not sync all the folders that it had created

## How it showed

An independent review traced a first start with `--data-dir x/y/registry`, and saw no sync of `x` or of the folder above it. A power cut soon afterwards could so lose the whole registry. No loss has been seen.

## Cause

It synced only its own folder and that one's parent.

## Fix

It syncs every folder above its own, as the log server and both stores do.

## Tests

`every_folder_that_was_created_for_the_registry_is_synced`, in `cargo test -p anabranch-registry --lib`. It sees which folders are synced, and cuts no power.

## Cost

A few more syncs at each start.

## What failed on the way

Nothing.

## Attempt to break it

An independent review traced a first start with `--data-dir x/y/registry` again, and saw every folder up to the root synced. It cut no power.
