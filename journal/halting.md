# Halting one container

**The problem.** A broken invariant stops the process, which is right if a restart starts afresh. But the controller sends a command until it is carried out.
So a merge whose shadow was missing stopped its host, then the host that took the container over, and so on until none was left. It was found by reading, and
had once happened through a false receipt (see [bugs.md](bugs.md)).

| option | why not |
| --- | --- |
| Check each command before applying it | It guards only against the mistakes that we have thought of, and doubles the code that applies commands |
| Have `apply` return errors | The same, for every index and `expect` beneath it, and the state would still be half changed |
| Skip the command | A transaction would be half applied |
| Have the controller count the hosts that a container has stopped | Several would die first, with their other containers |
| **Catch the panic around `apply`** | Chosen. A record is applied before it is logged, so the log is still good, and only the state must be thrown away |

The half-changed state is replaced by an empty one, because the container's other tasks may run once more, and all of them already allow for streams that vanish.
An empty state needs no entries and no objects, so the halted log must not be truncated, and the collector's deletions wait for an entry that never comes.

A caught panic would hide bugs from the simulator and the fuzzer. So there it still ends the run, unless the scenario asks otherwise.

The controller's own records are not treated so. There is nothing else in its process to save, and its bad record is not sent again by anyone but the client.

**Storage, decided at the same time.** Object names could have been made safe by a badge that claims the whole location, so that a second cluster is refused. That is a check, which
two clusters that start together could both pass, and it would refuse a cluster that starts afresh on its old bucket. Names under the cluster's id need no check.
Half-written files could have been deleted by age, but no age is safe against a paused host. They are listed under their object's name, whose owner epoch already says when it is garbage.
