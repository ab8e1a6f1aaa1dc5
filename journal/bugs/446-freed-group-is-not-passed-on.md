# Bug 446: a freed client's group was never passed on

## How it showed

An independent test of rights handed a stage to another team. That was refused, or worked as the freed client's guest. The freed client could then read its state, and freeing that client again with `--groups` deleted the running group.

## Cause

Nothing ever changed a group's owner, and a changelog's rights follow from the owner in its name.

## Fix

Freeing marks the groups, and the next client to join one inherits it. The changelog is renamed in the controller and in its containers. A host asks for a changelog's name again after 10 s, and before it denies anyone. Members also record whether they are guests, and `--groups` is refused while any is there.

## Tests

`cli/tests/security/clients.rs`: `a_freed_clients_group_and_state_pass_to_the_next_client_to_join`, and `state/tests/random_calls.rs`.

## Cost

Two new records and a new order, so none of this applies until an upgrade is finalised. A freed client that is given a new token can read the state's segments for up to 10 s after the hand-over. In a secure cluster each host looks up each changelog that it serves once in 10 s.
