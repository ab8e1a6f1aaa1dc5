# Bug 1225: `up` gave one of its fixed ports to another of its nodes

## How it showed

An independent test of operations saw about one start in 200 fail with "Address already in use".

## Cause

Free ports were drawn from a range that includes the fixed ones, before those were bound.

## Fix

Chosen ports are reserved first. Ports 7400 to 7499 are never drawn, since clients look for hosts there.

## Tests

`no_node_draws_a_port_that_another_has_been_given`.

## Cost

None.
