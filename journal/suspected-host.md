# Faults that were suspected in the host

Each of these came from reading the code, and had no test.

| suspicion | what became of it |
| --- | --- |
| A delivery that is held back to spread a burst counts against no limit. | It was a bug, and is fixed: [86](bugs/86-deliveries-uncounted.md). |
| A client can choose call ids that collide in its connection's hash table. | It cannot any more. That table became a tree with the fix of [bug 55](bugs/55-colliding-writer-ids.md). |
| Barrier entries pile up in a stalled log. | By reading, they do not. Callers share the open batch while the log is far behind (`Replicated::is_held_back`), and `Core::barrier` drops the latest waiters whose callers have given up. The rest are bounded by the calls in flight. |
| Sweeps grow during a long stall. | They cannot. The controller queues a sweep for a container only when it has none waiting, and a sweep lists only the open transactions, which have a quota. `sweep_follows_the_merges_spares_the_undecided_and_does_not_pile_up` tests the first. |
| A detour that stays open for long keeps objects. | **It was a bug: [104](bugs/104-open-detour-keeps-objects.md).** A container's detours share one series of objects, and only a prefix of a series was deleted. |
| Readers that wait for entries which the cache lacks each hold up to 256 KB of copies. | By reading, the limit of [bug 86](bugs/86-deliveries-uncounted.md) covers these too. No test has readers wait for the log in that way. |
