# Only `anabranch init` creates a cluster

## The problem

A registry without a ledger was taken to mean a new log, and an old backup looks the same. Four rules in turn narrowed [bug 73](bugs/73-no-witness.md), and the last of them caused [bug 149](bugs/149-new-server-waits-for-two-lost-ones.md).
Bug 73's entry proves that no rule can close it while a first start needs only a registry and a quorum of log servers.

## The options

| option | outcome |
| --- | --- |
| An operator's command writes the id, and the first leader makes the ledger | A backup from between the two reopens the bug. A model finds that within 6,564 states |
| Long-term storage records that the logs have begun | No first start while storage is down, and no help for a restore that is given other storage. Not built |
| **One compare-and-set with the id, the servers and the controller's first ledger** | The model passes in 179,549 states. It fails only if all of a ledger's servers are declared lost and later run on a backup, which is a whole old copy of the cluster |

## Choices in building it

- **A roll call through the registry,** and not calls to the nodes. `init` must know which servers are alive, or it would bind the first ledger to lost ones, which is bug 149 again.
  A node without a cluster would need a second kind of listener for calls. With the registry, `init` needs one address and the same certificates as `node declare-lost`.
- **A host lists the storage.** With a `--long-term` flag of its own, `init` would need the storage's credentials or mount, and could be shown other storage than the hosts have.
- **A server makes its first mark only when the roll is called.** A takeover without a witness counts every marked server as one that the log may have gone on with. A server that was tried out and stopped before `init` would have held takeovers up for good.
- **The first ledger is an ordinary one,** bound to its members' boots and lineages, though it is known to be empty. Skipping its fence would let servers with the founders' names and empty disks begin the log again on a backup.
- **The founders count as members before they register.** Otherwise new servers could join unnoticed just after `init`.
- **A log server with a used folder waits on an empty registry.** It used to exit, once it had drawn a new id and found that to differ. It must now stay to answer the roll call, so that `init` can refuse.
- **`anabranch up` runs `init` whenever its registry has no cluster,** and not only when it creates the folder. A crash between the two would otherwise leave a folder that never starts. All its servers and its storage answer the roll call, so it refuses if only the registry is gone.
- **A second `init` succeeds and changes nothing,** since whoever lost the first one's reply must be able to run it again.

## Containers

The controller's log says which containers have begun, and a missing ledger of one of those makes the cluster read-only. Failing the takeover was considered. But an operator could then not salvage the cluster unless some log server also noticed the loss.

A container's first ledger no longer waits for witnesses. It costs one more record in the controller's log, and so one more write before the container's first order.

## What the tests found

With `init` before them, the simulator's draws moved, and `control_an_owner_that_never_believes_waits_only_if_a_member_is_gone_and_another_has_restarted` failed in its final read.
The only server with the entry had lost power minutes before, and the idle connection for reads had not noticed. A read now tries once more if a connection that was already open breaks at once.
