# Bug 2400: the upgrade's steps left every older object held

Fixed, in the documents. It cost room in storage, and lost nothing.

An [upgrade of the real 0.3.0](../upgrading-the-real-release.md) by the runbook ended with `HELD` on every old container. Stopping all nodes is a [break](../continuity.md), after which a cluster deletes no older object until an operator claims the storage.
Neither the runbook nor the changelog had that step, so retention would have kept all that the cluster stored before its upgrade. The earlier trials had no object that was due to go.

Both now end with the claim. `anabranch upgrade` does not make it, since an upgrade is just what an operator would rehearse on a copy, and a claimed copy deletes its original's objects.
