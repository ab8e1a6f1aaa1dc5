# Bug 412: `--finalise --forget` forgets every node of a name

**Fixed.** An independent test of upgrades and restores showed it twice on real processes at 3e084c6d, with a control.

**How it showed.** Forgetting two retired controllers also forgot the running 0.2.0 log servers of those names. They exited, writes stopped, and the upgrade could not be rolled back.

**Cause.** `forget_for_finalising` in `registry/levels.rs` matched by name alone, and took the operator's word that each such node was gone.

**Fix.** It calls each node of those names, and forgets none that answers. The command then refuses, and names the old nodes that still run. A role in the flag was rejected, since a mistyped name would still stop a running node.

**Test.** `a_node_is_not_forgotten_while_it_runs` has all three roles.

**Cost.** The command waits up to 3 s for each named node whose machine is silent. It still believes the operator about a node that it cannot reach.
