# Bug 413: `restore` spoilt a waiting site of release 0.2.0

**How it showed.** In an independent test of upgrades and restores, it waited for nodes that never answered, and 0.2.0's `restore` then refused that registry too. The fix of bug 405 brought this.

**Cause.** It wrote its nonce and its roll call in the new format before it knew the nodes' release. By reading, `init` had the same flaw: it created a cluster in which the nodes that had answered could not run.

**Fix.** Those two records are always in the last release's format, and a promotion's folder has a record of its own. A node records its level before it answers. Both commands refuse an answer that comes without one, before they have decided anything.

**Test.** `a_restore_refuses_waiting_nodes_of_the_last_release_and_leaves_their_records_readable`.

**Cost.** One more write for each waiting node, and two new kinds of record.
