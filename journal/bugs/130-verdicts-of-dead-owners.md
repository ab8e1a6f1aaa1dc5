# Bug 130: a starting host trusts what dead owners said of the storage

## How it showed

`nothing_is_put_into_a_copy_that_lacks_only_another_containers_object` failed when a change to the log servers shifted the simulator's draws. All hosts stop, and start on storage that lacks an object. One put an object there.

## Cause

A new owner's first put waits for the verdict of every other container's present owner ([bug 11](11-old-copy-of-storage.md)). But when all hosts stop at once, the controller moves no container until its host is back.
So the first host to return took the verdicts from before the stop for current. Here it came back 0.85 s before the owner of the missing object.

## Fix

A host that starts looks for every container's objects itself, as it does after its storage has been replaced. Its containers' first puts wait for that too, within the same ten seconds.

## Tests

The test above, unchanged, in `cargo test -p anabranch-sim --test sim incomplete_storage`. It shows the bug only if the hosts return in such an order. [A review](../review-log.md) added a test in which that owner stays away, and found no fault.

## Cost

Each start of a host lists every container's objects. A host whose own check takes over ten seconds puts all the same, and so does one that finds an object missing while its dead owner's verdict still passes for current.
