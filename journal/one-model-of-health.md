# One model of health

## The problem

Tried as a new user would, the store called itself well when it was not. With the file store frozen for 70 s, the page said "All is well" and `node wait` said "whole", while `status` showed `CANNOT TIER` on every container. With etcd over its quota, all three were clean and every `/readyz` was 200, so a rolling restart went ahead and left a container unserved.

Four places each had their own idea of health: JavaScript in the page, the leader's list for `node wait`, the tables of `status`, and each role's readiness. A new field in a container's report reached whichever of them its author remembered.

## Options

- **Add the missing cases to each of the four.** It is the least work, and the next field would be forgotten again.
- **One list of problems, made by the leader from the status.** Chosen. A problem has a typed cause, a subject and the reason in the service's own words. The cause alone decides the page's colour, whether `node wait` waits, and the metric's label. A host's `/readyz` uses the same function on its own reports.

## Decisions within that

- **Hosts stay ready without storage or the registry.** All hosts lose those together, so 503 would make a load balancer drop every host just when they can still take writes. They answer `ready, but: ...`. Controllers answer 503 without the registry, since failover is their job.
- **`node wait` now waits while storage is out.** The runbook's steps for a lost disk therefore do not finish during an outage. They already did not when a merge needed the storage.
- **A status without the registry is an error that names it.** A status from cached records was the alternative. It could show a drain that had been undone, or come from a leader that had been deposed.
- **A full etcd is found by a write that changes nothing,** made only when someone asks. An idle cluster makes no writes, so it would not otherwise know.
- **Good news is checked, and bad news is not.** An idle host probes its storage once a minute, so `node wait` could end just after a mount had gone. Now the leader has every host look before it says that nothing is wrong. The hosts share out the places, so 80 hosts and 80 file stores cost 80 requests, and not 6,400.
  Probing more often would only have shortened the minute, at a price that is paid while no one is asking. The plain `GetStatus` makes no such check, since elections use it to see whether a leader answers, and hung storage must not delay that.
