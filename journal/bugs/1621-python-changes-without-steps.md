# Bug 1621: changes to the Python package in 0.3.0 had no upgrade step

A comparison of the package and its manual between 0.2.0 and 0.3.0 found three changes that can affect a program, and that the changelog did not list.

- An exception after `hand_in`, inside the `with` block, aborts the transaction.
- Some refusals and timeouts have new subclasses, and a dead-letter block lets an exception through once the store has refused one of its calls.
- With asyncio, a write takes its place when it is called.

Each now has a step under 0.3.0. The step for a sink's empty rows was wrong too: it said to reset the group, but only a reset to the head moves the group's start.
