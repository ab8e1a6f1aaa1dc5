# Bug 402: finalising overlooked an old controller that was down

## How it showed

An independent test of the operator's tools stopped a controller of the old release. After about three minutes, `upgrade --finalise` succeeded without `--forget`, and the controller could no longer start.

## Cause

A deleted record was taken for an operator's removal. But the leader deletes the record of a controller that is only away.

## Fix

A controller's build counts until it starts with another, or is named in `--forget`. That flag also forgot its nodes when the command went on to refuse, and now does not.

## Tests

`no_node_is_forgotten_while_another_holds_the_upgrade_up`, and `an_upgrade_is_finalised_only_once_every_node_is_upgraded_removed_or_forgotten`. That test used to treat the deletion of a controller's record as a removal. It now removes a host, and requires the absent controller to be named.

## Cost

A controller that is gone for good must be named in `--forget`, and `status` counts its release until then.
