# Bug 75: a late copy of a node's first registration undid its removal

## How it showed

In the simulator, a host registered for the first time and was removed. A copy of that first write then arrived, as from a frozen member of etcd, and the host was back.

## Cause

The first registration expects no record, and a removal left none.

## Fix

A removal leaves an empty value under the node's key, which reads and lists pass over. A node that starts again under that name writes over it, naming its revision.

## Tests

`cargo test -p anabranch-registry --test embedded a_late_copy_of_a_nodes_first` fails without the fix.

## Cost

The registry keeps one empty key for each name that has been removed, and an earlier build cannot read those.

## What failed on the way

Nothing.

## Attempt to break it

Not yet made.
