# Bug 401: `anabranch up` finalised an upgrade without being asked

## How it showed

An independent test tried the next release on a folder once. The earlier release then refused the folder, though an upgrade can be rolled back until an operator finalises it.

## Cause

`up` took its lock on the folder, which shows only that the old release has stopped, for a decision to leave that release.

## Fix

`up` finalises only with `--finalise`, and says so at each start until then.

## Tests

`test_a_killed_cluster_is_whole_and_is_backed_up_before_and_after_finalising`.

## Cost

An upgrade of `up` takes one more flag.
