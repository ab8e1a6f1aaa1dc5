# Bug 75: a late copy of a node's first registration undid its removal

## How it showed

In the simulator, a host registered for the first time and was removed. A copy of that first write then arrived, as from a frozen member of etcd, and the host was back.

## Cause

The first registration expects no record, and a removal left none.

## Fix

A removal leaves an empty value under the node's key, which reads and lists pass over. A node that starts again under that name writes over it, naming its revision.

## Tests

`cargo test -p anabranch-registry --test registry a_late_copy_of_a_nodes_first` fails without the fix.

## Cost

The registry keeps one empty key for each name that has been removed, and an earlier build cannot read those.

## What failed on the way

Nothing.

## Attempt to break it

An independent review could not break it. On real processes, with etcd and with the embedded registry, it removed a drained host, killed and restarted the registry, and then repeated
each earlier write. A watch woke for the removal, reads and lists showed no host, the host joined again undrained, and a late copy of the removal left it alone:
`cargo test -p anabranch-cli --test cli a_removed_node`. By reading, nothing but `Registry` decodes a node's record, and only `register` writes one where there is none.
A registration that is still being retried when its node is removed does write over the tombstone. That node is running, so it counts as joining again.

The same review checked the change to `readers_that_never_read_leave_owners_and_relays_bounded_and_serving`, which is as strict as it was. The numbers of connections and calls, their credit,
the bytes read and both assertions are the same. A connection is replaced only if both its subscriptions have failed, where the test used to wait for ever, and its replacement must get the same
1,000 bytes. So the host has no fewer deaf readers when it is measured, and a relay that fails them for good still fails the test.
