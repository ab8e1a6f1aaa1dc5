# Bug 1450: a second log server takes the name of one that is running

This bug is **fixed**. It could end in the loss of acknowledged events. An independent test of disks, drains and zones found it, on real processes.

## How it showed

Three new machines started at once under the names of three running servers, on empty folders or on snapshots of their disks. All joined, and the old ones exited.
The old ones were then refused on their own disks. Once they had been declared lost, as the message said, a read succeeded without 40 of 80 events.

## Cause

A start looked for a running server of its name only if its disk had entries and lacked that server's boot. Each newcomer was then vouched for by two servers that the others were disowning.

## Fix

Every start asks the boot that the registry lists under its name, and refuses if that admits it (`log-server/twin.rs`). The original of a copied cluster denies it, so the copy's servers still start.
A server that has needed the others to vouch for the logs asks again afterwards, since its namesake may have returned with them. Two newcomers can then not each count on the other's namesake.

Asking only after a change of address was rejected, since a cloned machine advertises its original's.

## Tests

`neither_an_empty_folder_nor_a_snapshot_takes_the_name_of_a_running_server` and `an_empty_folder_that_has_waited_does_not_take_the_name_of_a_server_that_has_returned`. [One older test](../changed-tests/log-server-names.md) required the old behaviour.

## Cost

A start makes one more read of the registry and one call, which usually comes to the process itself. It waits a second if the old address is silent. A server must be stopped before its replacement starts.
One that is paused or cut off is still disowned, like any failed disk.
