# Bug 1395: once etcd is lost, a commit on a full log prevents every backup of the running nodes

**It is open, but loses nothing, since an offline backup has the commit.** An independent test of the operator's tools found it, on real processes.

## How it showed

etcd was lost, and a writer went on until the logs were full. A transaction of 8 MB, whose stream had been scaled, then committed. Its events could not be read, and `backup` waited at "taking a cut".

## Cause

The commit's pieces must be pulled, and a pull is an append. No log can be truncated without the registry, so no room comes free. A cut waits behind the pull.

## What was done

The runbook and the failed command now send this case to [the offline backup](1260-lost-registry-and-stopped-nodes.md), whose logs have room to finish the merge.
No fix for running nodes was tried. A reserve cannot hold every commit, so a backup would have to merge the pieces itself, which is what the offline one does.

## Tests

`a_commit_that_full_logs_have_no_room_to_merge_is_saved_offline` passes. `a_commit_that_full_logs_have_no_room_to_merge_is_saved_from_running_nodes` is expected to fail.
