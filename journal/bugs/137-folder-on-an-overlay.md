# Bug 137: a folder that came with a container's image is taken for a copy at its second start

It could stop tiering until an operator claimed the storage, and lost nothing. The fix of [bug 74](74-copy-of-a-running-cluster.md) caused it.

## How it showed

An independent review looked for ordinary events that change a folder's time of birth. On an overlay file system, a folder of the lower layer gets a new one when the first file is made in it.
A cluster whose log servers all had such folders would have been "unclaimed" after its first whole restart. That was run for one folder, and not for a cluster.

## Cause

A log server read the time as it locked the folder, before it had written anything.

## Fix

It reads the time as it registers, when its files exist (`platform/real_disk.rs`).

## Tests

`cargo test -p anabranch-platform --test platform overlay::` mounts an overlay in namespaces of its own, and fails with the earlier reading. It is skipped for a user who may not do that.

## Cost

None.

## Attempt to break it

An independent review started a real cluster three times on an overlay, with all its folders in the lower layer. It tiered each time, and was never unclaimed.
With the log servers' folders then replaced by copies, it was unclaimed and tiered nothing.
