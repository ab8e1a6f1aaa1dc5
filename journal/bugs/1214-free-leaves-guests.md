# Bug 1214: `client free` left a client's workers in other clients' groups

## How it showed

An independent test of the operator's tools freed a client whose worker ran in another's group. It held its keys until its timeout of 300 s.

## Cause

Freeing went only through the client's own groups, and a member did not record whose it was.

## Fix

A guest's record and its member name its client, and freeing makes it leave.

## Tests

`freeing_a_client_removes_its_workers_from_other_clients_groups`.

## Cost

Freeing looks at every member once. A worker that joined before the upgrade was finalised is not known as a guest, and stays until its timeout.
