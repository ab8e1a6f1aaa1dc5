# Bug 1030: a registry that lost under two seconds revived a revoked token

**How it showed.** An independent review put the registry's disk back to just before a confirmed revocation, and restarted every node. The token read events, and the cluster was whole.

**Cause.** After the restart only the registry had the revocation, and no log server had made a mark since. That is a limit of [bug 73](73-no-witness.md).

**Fix.** A host confirms a revocation only once two log servers have a later mark on their disks, as for a new log server. They then refuse the old registry. `token revoke-all` runs without hosts, and is witnessed by the marks of the next start.

**Test.** `a_confirmed_revocation_outlasts_a_registry_that_goes_back_as_every_node_restarts`.

**Cost.** Each revocation reads two lists, and has up to four log servers make a mark. With fewer than two in reach it takes effect, but reports an unknown outcome after 5 s.
