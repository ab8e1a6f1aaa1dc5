# Bug 74: a copy that is made from snapshots of a running cluster takes over the original

This bug is open.

## How it showed

An independent review of [bug 10](10-restored-copy.md) ran a copy of the registry beside log servers that had not restarted since it was made. A takeover in the copy
fenced the original's log, and stopped its owner. By reading, a copy's controller can also give orders to the original's hosts, as in bug 10.

## Cause

A node tells a copy's calls from its own cluster's only by the boot that they name. The copy's registry names the right boots until the original's nodes restart.

## Fix

None has been tried. A node cannot ask its own registry about each caller, since it must work without the registry. It could refuse a caller that its registry
does contradict, or callers could name their registry. Until then, the runbook says to keep such a copy from reaching the original.

## Tests

`cargo test -p anabranch-sim --test log_hazards a_takeover_in_a_copy_of_a_running_cluster` is expected to fail.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

There is no fix to break.
