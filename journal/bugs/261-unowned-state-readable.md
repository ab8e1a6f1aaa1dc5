# Bug 261: state without an owner was open to every reader of its sources

## How it showed

An independent check found it by reading. A stage had kept state before security was turned on, or with a node's certificates. Any client that could read the sources could then read the state, even after the group had an owner.

## Cause

Hosts take a changelog's owner from its name, which never changes. A name without an owner counted as everyone's.

## Fix

Such a changelog is open only to its sources' administrators, and to a token that has its whole name. No other token can join the group, and the error says which right to add.

Renaming the changelog for the group's next joiner was the alternative. It needs no step from an operator, but whichever reader joined first would get the state, and every host's cache of names would need a way to expire.

## Test

`state_without_an_owner_goes_only_to_a_token_that_names_it`
