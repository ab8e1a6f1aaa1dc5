# 313: A cluster can have a break though one controller kept running

**Open.** It loses nothing: objects are held until an operator claims the storage, and `status` says so. Seed 71003860 of the `stateful` storm found it.

The documents say that a break needs every controller to restart or to lose the registry. But a standby can hand on `unbroken_since` only once it has learnt that from a majority of the log servers.
In that run two of four log servers lost power 37 ms after the first leader began. The other log servers and the leader restarted later, and only a standby kept running.

The log does not show that the standby lacked the value. A directed run had the same outcome: cut one controller off from the log servers from the start, and then restart those and the other controllers.

Holding the objects is the safe answer there. So the fix is probably to the documents, and to the storms' `await_empty_store`, which takes them at their word.
