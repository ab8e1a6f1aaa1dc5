# Bug 406: turning security on or off made a named writer's replay store everything again

## How it showed

Independent tests of the operator's tools restarted `up`, and a deployed cluster, with the other choice of security. `write --resume` stored all 100 events again. A forgotten `--secure` also opened a secure folder to everyone.

## Cause

Writers' names belong to clients, which exist only with security. Nothing recorded which a cluster had.

## Fix

The registry records it, and a node that differs does not start. `node set-security` and `up --change-security` change it on purpose. Letting clients take over names without an owner was rejected: any client could then take another's, and the way back would still be wrong.

A deployed cluster of an earlier release takes the setting of the first new node that starts. `up` tells by the folder's tokens.

## Tests

`nodes_refuse_a_change_of_security_until_an_operator_has_asked_for_it`, `up_does_not_serve_a_secure_folder_of_the_release_without_security`.

## Cost

One more read of the registry at a node's start, and one more step for whoever changes security. After a change that is asked for, names still start afresh.
